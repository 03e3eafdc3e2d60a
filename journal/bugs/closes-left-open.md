# A desk that had given up a caller's latest update could not close her call

**Found by** a model tester. The desk's own list showed the call as closed and partial, and it stayed open wherever that update was held.

**Cause.** A close names the latest update by its id, so that nobody can answer one in advance. A full node keeps a caller's words while it holds her first message. Once that had gone, each update
drew its own lot, so an earlier one often stood in for the call while the latest went. On a desk of 1 MB that was so for 14 of 200 calls.

**Fix.** Every word on a call draws the call's lot, and older history is thinned further, so no word outlasts a later one.

**Tried first.** That alone left 2 of 30 runs wrong. An update was spared for a first message that went in the same round, and then outlasted the next. It is no longer spared.

**Test.** `TestFullDeskKeepsTheLatestUpdateOfEachCallThatItShows`.

**Cost.** Thinning reads the trailer of each reply that it weighs. A crash between a round's renames can leave a call without its end, marked `partial`, until it is thinned again.

**Earlier updates.** Once a close covered only what its desk had read, any earlier update that the desk had given up kept the call open too. The latest update repeats her words, so a full node now shows those that it lacks, and its close says so (`=:1`). A reader that has the earlier update checks that all of its words were repeated. Earlier releases keep such a call open. `TestRandomDispatchAtAFullDesk` fails in 31 seeds of 60 without this, and in 2 if the words are counted but not shown. It passed 1,500.

**Left.** Words that her latest update had no room to repeat. And a latest update that the desk never fetched, that came as status, or that a slow clock had thinned first. The desk's close is then the very message that it would send if her news had not reached it yet, which must not count.
So no rule at the other nodes can help.

**Tried for that.** A close that carries the desk's `sos_kept_since`, and covers each update that is older by both its date and its arrival. In a prototype it closed the call whose update the desk had thinned.
It also closed one whose "This is real now" had never reached the desk, and one whose new plea came by catch-up from a slow clock. It was dropped: a call that stays open costs a crew a trip, and these hid a plea.

| also weighed | why not |
| --- | --- |
| Let a helper's "resolved" that names the update complete the close | Any stranger could then end a call for good. |
| Name an update that a running desk's index still remembers | Nobody may have read it before it was thinned, and a restart forgets it. Until then that desk too shows the call as open. |
| Fetch a call's words by its id | It would mend this, and needs a new request between nodes. Not built. |

`TestKnownBugADeskThatHasGivenUpTheLatestUpdateLeavesTheCallOpenElsewhere` is expected to fail.
