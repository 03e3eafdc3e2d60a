# A full relay fetched one neighbour's older status, and never another's newer

**Found by** [the long outside check](../design/last-check.md#a-full-relay-can-keep-older-status-than-it-declines).

**Causes.** A catch-up's room went to whichever link offered first. The other's keys were noted as missed, and a full node seeks only those newer than the middle of its logs.
Keys were also missed by an echo: the spill put some off, a neighbour learnt of them from the relay, and then named them to it as gone.

**Fix.** A catch-up keeps a tally of what it has fetched, by date (`catchup/newest.go`).

1. Once its room is used up, only messages that are no older count against a key, within that kind's half. A key that is in doubt, since sizes are guesses, is left for the next search.
2. For two minutes after it has missed more than it can keep, it also seeks the missed keys that are newer than some it fetched, within the same half.

That cannot loop. Each message that comes moves the date forward or fills the half, and one that is given up still counts as had.
For that, a message that was only carried, and whose key the node does not know, is now stored when a search finds it.

## Options

Each of 60 worlds in virtual time has a boat, a town and one or two relays of 1 MB, with drawn sizes, live traffic and restarts. A relay fails if it never had some status among the newest quarter of its room, as in the outside check.
Each world ran once, and they do not repeat exactly.

| option | relays that fail, of 80 | on new worlds, of 74 |
| --- | --- | --- |
| `04b7b438` | 33 | 36 |
| step 1 | 3 | |
| step 1, leaving every key in doubt for the next search (`02a7e262`). It also broke a test of hubs. | 5 | |
| steps 1 and 2 | 0 | 1 |

To seek back to the oldest log was tried first, in 24 worlds. Relays lacked some of the town's in 3, against 7 before and none with step 1. Live messages can make every log's date recent.

## Cost

On `long-split`, with seeds 1 to 6, as median and range. The full phones fetch more, so the desks wait longer.

| | seconds until the desks have all | until they have all SOS | airtime ratio | coverage, % |
| --- | --- | --- | --- | --- |
| `04b7b438` | 27 (24 to 37) | 11 (9 to 31) | 1.63 to 1.71 | 79 to 88 |
| step 1 | 27 (27 to 31) | 14 (10 to 16) | 1.69 to 1.80 | 79 to 83 |
| steps 1 and 2 | 34 (32 to 37) | 13 (11 to 16) | 1.71 to 1.81 | 88 to 94 |

Spread p99 went from 0.48 to 0.54 s, to 0.52 to 0.64 s. To keep step 1 to status (`ba556b4e`) or to searches (`7d3c8552`), or to leave carried messages unstored (`75570e45`), changed nothing beyond noise.

## Still open

The tally is only in memory. After a restart, or those two minutes, a key that was noted as missed is again sought only if it is newer than the middle of the logs.
The one relay that failed had restarted. `TestKnownBugRestartedFullNodeDoesWithoutStatusThatWasGone` shows it.

**Tests.** `node/newest_test.go`, and `TestFullRelayFetchesOneNeighboursNewerStatusAfterAnothersOlder`.
