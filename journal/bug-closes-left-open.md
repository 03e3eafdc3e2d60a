# A desk that had given up a caller's latest update could not close her call

**Found by** a model tester. The desk's own list showed the call as closed and partial, and it stayed open wherever that update was held.

**Cause.** A close names the latest update by its id, so that nobody can answer one in advance. A full node keeps a caller's words while it holds her first message. Once that had gone, each update
drew its own lot, so an earlier one often stood in for the call while the latest went. On a desk of 1 MB that was so for 14 of 200 calls.

**Fix.** Every word on a call draws the call's lot, and older history is thinned further, so no word outlasts a later one.

**Tried first.** That alone left 2 of 30 runs wrong. An update was spared for a first message that went in the same round, and then outlasted the next. It is no longer spared.

**Test.** `TestFullDeskKeepsTheLatestUpdateOfEachCallThatItShows`.

**Cost.** Thinning reads the trailer of each reply that it weighs. A crash between a round's renames can leave a call without its end, marked `partial`, until it is thinned again.

**Left.** An update that the desk never fetched, that came as status, or that a slow clock had thinned first. The desk's close is then the very message that it would send if her news had not reached it yet, which must not count.
So no rule at the other nodes can help. Weighed: letting a close cover all updates from before the desk's `kept_since`. A caller's slow clock would put her new plea under it. A desk that fetched the update again by its call's id would need a new request between nodes.
`TestADeskThatHasGivenUpTheLatestUpdateClosesTheCallEverywhere` is expected to fail.
