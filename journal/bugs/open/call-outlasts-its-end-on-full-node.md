# A call outlasts its end on a full node

**Status.** Open: wrong

**For users.** A full node can show an ended call as open and `partial`, and keeps it so if it never gets the end. Give desks enough disk to keep everything.

**Tests.** `TestKnownBugEndsGoBeforeTheirCallsOnceWordsFillTheirShare`, `TestKnownBugACallThatComesAfterItsEndHasGoneIsOpen`.

**Notes.** [A call can still outlast its end on a full node](../../design/words-with-their-calls.md#what-is-left), and is then `open` and `partial`: if callers' and desks' own words fill their share of the room; the call comes after its end has gone, [as after a small rise of the limit](../raised-limit-opens-ended-calls.md), and has an update or a note, or the node has restarted in between; the node [never fetches the end](../village.md#what-is-left), since it has missed too much, restarted or forgotten that time; the end is far from the call; the room for replies to the node's own calls is full; or the disk fails. A caller's and a trusted desk's words go before others'. A stranger can still make calls, and flood them. More room for words cost SOS. A newcomer that fills up from several full phones can also show ended calls as open while it fetches: [303 after 30 s](../../design/matters.md#long-runs) in `bench/days -village -seed 71`, and none after an hour. That has no smaller test.
