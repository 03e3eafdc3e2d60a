# A copy that was off ended the original's call

**Found by** a model, reading the fix for [copied folders](../design/copied-folders.md).

**How it showed.** The original called while its copy was off. A script on the copy then said "resolved" as a helper, and every node took that for the caller's word, which ends a call for good.

**Cause.** The copy has the same bytes, and hears the same messages, as the original restored to another place. So it keeps the key, and a script has no device to tell it from the caller.

**Fix.** No rule is right for both, so the node takes the safe side where they differ. The folder notes that its key has moved. From then on, or once it has heard a copy, a helper's act
with no device, on a call under its key that it did not save, is signed with a second key that is derived from the first. `cancel` and `update` are only ever the caller's, and keep the key.

| option | why not |
| --- | --- |
| Yield at any own message that the folder lacks | That takes the key from every restore. |
| Yield when the script speaks | A copy that has sent anything must keep its key, for its own calls. |
| The second key also for a folder that has never moved | A script could no longer resolve its own call after an ordinary restore. |

A model tester then showed that a restart made the original forget that it had heard its copy. That is now noted too.

**Tests.** `TestCopyThatWasOffAnswersAsAHelper`, `TestOriginalRemembersThatItHasHeardItsCopy`, `TestFolderThatIsRestoredInItsPlaceResolvesItsLostCall`.

**Cost.** After a restore to another place, a script's "resolved" on a call that the backup lacked is a claim. It can still cancel.

**The other way round.** An original that was off while its copy called has the same bytes as a folder restored in its place, and that was long taken to have no fix.
But a restore makes the file `identity` anew. So the folder notes the ids of that file and of itself, with their times of birth on Linux, and takes for its own only calls from before the last start that found them changed
(`TestOriginalThatWasOffAnswersItsCopyAsAHelper`). A disk image that is rolled back, or a backup that is written over the old file, now gives a claim, which crews see and which hides no plea.
The file's time of change was used at first. A hard link moves that too, and Windows keeps none, so both passed for a restore (`TestSnapshotOfHardLinksPassesForNoRestore`).
Windows has not been run. On FAT, which makes its ids up afresh, a new mount may still pass for one.

**Also weighed.** The copy could mark the calls that it makes. A mark in the body would make a retry another message, and a second key for its calls would change the sender of every folder that has only moved. Neither was built.
