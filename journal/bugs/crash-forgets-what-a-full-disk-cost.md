# After a crash, what a full disk had cost was not asked for again

**Found by** a model tester (`lift`). Nodes were killed just as an SOS took the room of a log. In 2 rounds of 36, its 38 and 40 messages stayed given up, beside a neighbour that had them. No release [fetches them again](full-disk-cost-not-fetched.md) at all.

**Cause.** Only a later sync says that a file went for a full disk. A node that had already foreseen deletions had no cause to sync until a message came, so the gap could be long. That was seen in a test of the store alone: a script for it on real nodes passed without the fix.

**Fix.** The first such deletion now asks for a sync. `TestQuietNodeThatIsKilledStillAsksForWhatAFullDiskCost`.

A crash could still come between the deletion and that sync. So the empty file `pinched` now says it first, until a file next goes for the folder's own limit. `TestCrashJustAfterALogWentForAFullDiskLeavesNothingUnfetched`, which was a known bug's, and `TestCrashJustAfterASealedLogWentForAFullDiskLeavesNothingUnfetched`. A disk that cannot make even that file has only the sync, since an SOS must not wait for it.

**Cost.** Two more syncs and an inode when a full disk first costs a file.
