# A backup that was refreshed in place restored to its first night

**Found by** a model tester. It lacked 2,912 of 3,145 messages. [The fix for spliced courses](spliced-courses.md) brought it in.

**Cause.** The backup kept the first night's last segment, which the node had since thinned, and a start ended the log there.

**Fix.** The log goes on if a thinned segment covers that end and agrees with it: it has nothing that the whole one lacks, and all of its own messages.

**Test.** `TestBackupThatIsRefreshedInPlaceIsWhole`, `TestShorterCourseIsNotJoinedToAThinnedOne`.

**Cost.** Two courses can pass for one if, up to that end, the shorter has saved nothing and the longer has kept nothing. The application is asked what it has in either case.

**Test today.** `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved` and `TestFullFoldersThatAreUnpackedOverEachOtherKeepTheNewerMessages`. The tests that are named above are gone.
