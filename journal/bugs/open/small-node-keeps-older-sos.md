# A small node keeps older SOS

**Status.** Open: missing

**For users.** A small node whose neighbour is catching up can keep older messages in the place of newer, SOS too. Give it room.

**Tests.** `TestKnownBugFullNodeKeepsTheOldestOfAHistoryThatIsPushedToIt`.

**Notes.** [A small node behind a relay that is catching up](../pushed-history-keeps-oldest.md) stores the whole history, the oldest last, and so can keep older messages in the place of newer, SOS too. Only to carry the older status left a desk behind two full relays short in 17 worlds of 100, against 10.
