# A full relay fetched one neighbour's older status, and never another's newer

**Found by** [the long outside check](../design/last-check.md#a-full-relay-can-keep-older-status-than-it-declines).

**Causes.** A catch-up's room went to whichever link offered first. The other's keys were noted as missed, and a full node seeks only those newer than the middle of its logs.
Keys were also missed by an echo: the spill put some off, a neighbour learnt of them from the relay, and then named them to it as gone.

**It is still open** (`TestKnownBugFullRelayKeepsOlderStatusThanItDeclines`). A fix was built at `c94ea38e`, and [not taken](#why-it-was-not-taken).

**That fix.** A catch-up keeps a tally of what it has fetched, by date (`catchup/newest.go`).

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

## Why it was not taken

A model that had not written it found two regressions, and one costs SOS, where the bug costs only status.

- Three boats each visited two relays of 1 MB for up to 3 s. The node with room behind those ended short in 38 worlds of 145, against 22 without the fix. In two picked worlds it lacked about 160 SOS in 8 runs of 10, against none of 20.
  Leaving doubtful keys for the next search is part of the cause, since the boat has gone by then. Not doing so gave 10 of 70 against 19, but failed the fix's own test with a crash.
- With step 2, a node said `catching_up` for 120 s, not 2 s, when a neighbour named old status as gone and nobody had it.

Nor was it whole. The tally is only in memory. After a restart, or those two minutes, a key that was noted as missed is again sought only if it is newer than the middle of the logs.
The one relay that failed had restarted.

## A second fix, by rank

`c3035260` leaves the catch-up alone. A full node whose logs hold N status also seeks any that it has missed among the newest N keys that it knows. That needs no tally, so it outlasts a restart.
**It was not taken either.** The figures are from its prototype, `bf9eacef` (`trial_full_test.go`, with `QUARTERS=0` and `4`). Each world ran once, and they do not repeat exactly.

| | without | with |
| --- | --- | --- |
| the known bug's test | shows it | does not. With N/2 it still did |
| worlds, of 24, whose relay never had some status that was newer than all of the boat's backlog | 20 | 0 |
| or some status among the newest 200 KB of messages | 24 | 13 |
| worlds, of 40, in which a desk behind two full relays lacked SOS of three brief visitors | 1 (178 SOS) | 3 (178, 141 and 50) |
| or lacked only status | 4 | 2 |

One against three may be chance, but it points the way that the first fix did, and does not show that no SOS is lost. The cause was not traced, and `long-split` was not run.

**A later trial settled it against the fix.** On `050a0593` and its first later fixes, in 71 new worlds run both ways, the desk lacked SOS in 9 with it and 4 without. Those 4 are among the 9, and the other five lacked 11 to 396.

**Left to try.** Seek by rank only once no key has been missed for half a minute, so that a visit goes as it does today.
