# Small phones slow down over days

**Status.** Open: speed

**For users.** After days, phones of 10 MB that are half full of their own messages spend more CPU on each message. Give them room.

**Tests.** None; `bench/days -village -seed 71`.

**Notes.** In [a village of 72 hours](../../design/matters.md#long-runs) whose phones' own messages take half of their 10 MB, a message costs 8 to 31% more on the third day than on the second, on a busy machine. That is the day on which they begin to forget keys. [What is left](../village.md#the-cost-of-a-message) is mostly the ledger being written again, and searches through pipes.
