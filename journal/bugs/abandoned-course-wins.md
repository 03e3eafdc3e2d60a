# A backup was set aside in favour of the course that it was to replace

**Found by** a model tester, who undid a mistaken restore.

**Cause.** Nothing told which course was the backup's, so whole segments won over thinned ones.

**Fix.** The backup's `runs` replaces the folder's, and names a message. If segments contradict the unbroken row that leads to it, all beside that row are strays.

**What went wrong on the way.** An earlier release's backup has no `runs`, so the other course's stayed and won. The file now counts only if the other side has a message of a noted run too.

**Test.** `TestBackupUnpackedOverAnAbandonedCourseIsWhole`, `TestEarlierReleasesBackupOverAnAbandonedCourseIsWhole`.

**Cost.** None.

## A backup of a running node

A model tester lost 2,400 of 2,850 SOS to a mistaken restore all the same. A running node's `runs` names a message from its start. That was long thinned, or lay before the
fork and so vouched for either course. It now counts only against a contradiction at or before it. Otherwise the longer course wins if it has thinned a stretch on which the two differ,
and `senders` covers every round in the folder (`TestBackupOfARunningNodeUnpackedOverAnAbandonedCourseIsWhole`).

## An earlier release's

Where either course is of `7fbccfa`, the one that ends first wins. The other's messages are now taken back, as far as they fit without thinning
(`TestEarlierReleasesBackupOverItsShorterCourseIsWhole`, `TestWhatIsTakenBackOfOthersLeavesABackupItsRoom`). That costs the first start about as long as it took to store them.

**Left.** Under the same limit they do not fit (`TestEarlierReleasesBackupOverItsShorterCourseIsWholeUnderItsLimit`). Either course unpacked over the other gives the same names, and those files
that both have are of their common past or are derived, so their contents do not say which is the backup. To make room by thinning would spoil the shorter backup, which is whole today. The files' times might tell.

[An attempt to tell by the files' times](times-pick-wrong-course.md) lost more than it saved, and was undone.

**Test today.** `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved`. The tests that are named above are gone.
