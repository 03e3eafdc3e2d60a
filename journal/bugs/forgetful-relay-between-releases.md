# A forgetful relay hid the time that it had forgotten from a phone of another release

**Found by** a model author, as the price of [the pipe](../design/pipe.md#a-mesh-of-two-releases).

**Cause.** `b099ad5` looks beyond such a relay by a tour, and later releases by a call. Neither passed the other's records on.

**Fix.** Each is translated where the releases meet, so there is still one search from end to end.

- A call that comes to an earlier relay is echoed with the phones that a tour meets beyond it (`pipe/scout.go`). Their answers can name keys that nobody holds, so all are fetched by errands.
- A tour that comes to a present relay has it make a call, and is shown each source as one of its links (`pipe/guide.go`).

Real nodes, with relays of 100 KB and 8,000 SOS on a boat, and a desk that came later (`forgetful_relay_between_releases.py`). Each ran once, and *old* is `b099ad5`.

| boat | relays | desk | at `e3fcdc62` | now |
| --- | --- | --- | --- | --- |
| old | old | new | lacked 6,000 after 90 s | all in 5 s |
| new | new | old | lacked 5,530 | all in 3 s |
| new | old | new | not run | all in 5 s |
| old | old, new | new | not run | all in 5 s |
| old | new, new | old | not run | all in 3 s |

**Tests.** `TestNodeLooksBeyondAForgetfulRelayOfAnEarlierRelease` and `TestTourOfAnEarlierReleaseCrossesAForgetfulRelay`.

**Cost.** About 300 lines that serve only a mesh with `b099ad5` in it. A search beyond such a relay is repeated every 20 s, since nothing says whether its far end has changed.

**No fix** where a relay of `b099ad5` is next to a node of `8177236a` or `e3fcdc62`, or the other way round. Neither of the two has the other's records, and no upgraded node is between them.

**Retired** with [version 3 of the link](../design/link-version-3.md), to which no such release can link. The code and those tests are gone.
