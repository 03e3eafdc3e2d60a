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

## By the files' times

Under the same limit they did not fit. Either course unpacked over the other gives the same names, and the files that both have are of their common past or are derived.
But a backup keeps the time at which a file was written, and cannot keep the time at which its inode changed. So a file for which those differ by over 2 s was put there, and one for which they agree was written there.
`followTimes` follows the last segment that was put there after some that were written there, if those contradict its row. Once a whole folder has been copied or given to another owner, all its files are of one sort, and the rule is silent.

**Test.** `TestFilesTimesTellAnEarlierReleasesBackupFromAnotherCourse`, and vfs `TestOnlyAFileFromABackupSeemsUnpacked`. With real nodes of `7fbccfa`, `tar` and a limit of 2 MB, `5668655` lacked 1,399 of a backup's 1,514 messages.
This version lacked 6, 15 and 124 of about 1,530 in three runs. The restored folder is at its limit and thins at once, and its count of given-up messages rose by about as many.

**Wrong guesses.** The course that goes furthest need not be the backup's. Two courses can also end a segment at the same place, which joined their rows.

**Cost.** One more `stat` of each segment at a start.

**No fix** on Windows, after `cp -r`, or once the mixed folder has been copied or given to another owner (`TestEarlierReleasesBackupOverItsShorterCourseIsWholeUnderItsLimit`). Names, bytes and times are then the same for either
order of unpacking. To make room by thinning would spoil the shorter backup, which is whole today.
