# Restored files were taken for another program's

A tester, which was a model, found it at `8177236a` with the script `restore_on_tight_disk_costs_history`. The next start deleted about 5,000 of 22,502 messages.

**Cause.** The start set its limit before it had counted the files of the other history.

**Fix.** It counts them first.

**Test.** `TestFilesOfAnotherHistoryAreNotTakenForAnotherProgramsOnATightDisk`, which failed without the fix. The script now passes.
