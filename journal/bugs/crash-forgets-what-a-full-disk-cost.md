# After a crash, what a full disk had cost was not asked for again

**Found by** a model tester (`lift`). Nodes were killed just as an SOS took the room of a log. In 2 rounds of 36, its 38 and 40 messages stayed given up, beside a neighbour that had them. No release [fetches them again](full-disk-cost-not-fetched.md) at all.

**Cause.** Only a later sync says that a file went for a full disk. A node that had already foreseen deletions had no cause to sync until a message came, so the gap could be long. That was seen in a test of the store alone: a script for it on real nodes passed without the fix.

**Partly fixed.** The first such deletion now asks for a sync. `TestQuietNodeThatIsKilledStillAsksForWhatAFullDiskCost`.

**Still open.** A crash between the deletion and that sync. `TestKnownBugCrashJustAfterALogWentForAFullDiskLeavesItUnfetched`. The messages are counted in `given_up`. No fix was tried. An empty file could say it first, as `spent` does.

**Cost.** One more sync when a full disk first costs a file.
