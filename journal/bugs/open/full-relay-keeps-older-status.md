# A full relay keeps older status

**Status.** Open: missing

**For users.** A full relay can keep older status and lack newer. Give it room.

**Tests.** `TestKnownBugFullRelayKeepsOlderStatusThanItDeclines`.

**Notes.** [A full relay that has missed more than it can keep](../../design/last-check.md#a-full-relay-can-keep-older-status-than-it-declines) can keep one neighbour's older status, and never fetch another's newer. It passes both on. `b099ad5` does it too. It broke `reach` in the long outside check on seed 2101. [One fix](../older-status-before-newer.md) lost SOS from brief visitors, and so did a second: in 9 worlds of 71, against 4.
