# After a restore over a full folder, the node is over its limit for a moment (gone with its design)

**Found by** a tester, a model, in two records of requests under faults: `disk_bytes` was 5% and 14% over, for under a second. One run of `a28b1ab` did not show it.

**Cause,** traced on the fake disk. There are two. The log can go on from the backup's whole segments into those that the folder wrote later, and so have more than either had: 36% over in the test.
And own messages that were saved after the backup return whatever the room. The first thinning brings the folder under its limit.

**Test.** `TestKnownBugBackupOverAFullFolderStartsOverItsLimit`. It also checks that one round of upkeep ends it.

**No fix was built.** The files are over the limit before the node starts, and `disk_bytes` is true. A start could thin before it answers, which would free the room no sooner,
and would hold an SOS up for as long as that takes, or as a read hangs.

**Test today.** `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved`. The tests that are named above are gone.
