# An old backup brought back calls without their cancels

The tester of the fixes to restores, which was a model, found it with the script `old_backup_reopens_cancelled_calls`. Those fixes had caused it. A full desk listed 20 cancelled calls as open and `partial`.

**Cause.** [Every missing file was put back](restore-skips-half-full-folder.md), though the folder had also given up the later files with the cancels.

**Fix.** Files older than all the folder's stay out if its ledger says that it has given up SOS, and it has no calls left from the backup's time. A spare that holds such calls itself keeps them, as `partial`.

**Test.** `TestCallsThatWereGivenUpDoNotComeBackAcrossAGap`, which failed without the fix.
