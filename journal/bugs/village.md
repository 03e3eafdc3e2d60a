# A village's newcomer lacks open calls, and shows ended ones

**Open.** Found by [`bench/days -village -seed 71`](../design/matters.md#long-runs), which takes half an hour and was not run again. A model made the smaller trials below, at `21e5ead0`.
The *short village* is that program with phones of 1.3 MB, a message a second for three or four hours, and shorter calls and voyages. It takes a minute.

## Open calls are lost

**Cause.** A segment's open calls are kept as one piece, which counts as a whole block. A call that stays open is mostly alone in its segment, so 4 KB go for about 250 bytes.
Pieces get a quarter of what own messages and the ledger leave (`roomForMatters`), and the list ends where that is full.

A phone of 1 MB heard 80 open calls among 2 MB of ended ones. If they came together, a newcomer got all from it. With 16 KB between them it lacked 27.
`TestKnownBugFullPhoneGivesUpOpenCallsThatCameFarApart` is the same at half the size, and has no own messages: those only make the room smaller.

That this cost the village its 24 is an estimate. With 5 MB of own messages the room is at most about 200 blocks, and the calls that stay open or last for hours are about as many.
The short village had about 70 open calls, and lost none.

**The fix to make.** Let pieces of different segments share a file, as the packs of small `own` files do, and count them by their bytes. A larger share would only put the loss off, at the cost of recent SOS.

## Ended calls show as open

**The first guess was wrong** in these trials. It was that a phone keeps its own call for good while every holder gives up the end.

| Trial | Ended calls shown as open |
| --- | --- |
| A phone of 1 MB whose 600 calls a desk closes, and a newcomer with room | none |
| The short village, with a newcomer of 1.3 MB | 12 to 33, in 4 runs. Each caller still held the end |
| The same village, and then a newcomer with room | none, in 3 runs |

**Cause.** The newcomer does it to itself. It has room at first, so it searches each full phone through [a pipe](../design/pipe.md), and gets that phone's own messages, the newest first. Together those are several times its folder.
It is left with holes in a phone's history, and a call from just before a hole lacks its end. It then keeps that call as an open one. A hole comes about in two ways:

- **The ends are never fetched.** That was so for all 17 in the one short village that was traced. `nextWants` drops keys while `MayFetch` is false, as when the disk is behind, and then goes on to older ones. A search between neighbours has `noteGap` against this, and a pipe has nothing.
- **The ends come, and are given up before their calls arrive,** since their file is the oldest by date. That is the commoner way in `TestKnownBugNewcomerThatFillsUpFromSeveralHoldersShowsEndedCalls`, where holders are neighbours in turn. A small [rise of the limit](raised-limit-opens-ended-calls.md) does the same.

**Tried.** A pipe's fetch asked for no more SOS once it had dropped one. That acted twice in a run, and 23 ended calls still showed. So the dropped keys are not the whole cause, or a later search passes the same hole.

**The fix to make.** Keep one floor for the node, and not a gap for each search: the date of the newest SOS that it has passed over and still lacks, or has given up. While it is short of room, no search of either kind fetches an SOS from under that floor, unless a holder has named it as open.
A sender's fast clock must not raise the floor. This has not been built.

## The cost of a message

Not traced. In the short village it rose by 40 to 70% from the first hour to the third. One lead is `filesNear`: each file of calls that goes is checked against the words of every `own` file, and those only grow.
