# Files that were away for two seconds hid saved SOS

**Found by** a model tester (`briefly_missing_files_hide_sos`). 14 of 70 stayed out of history until a restart.

**Cause.** A missing file read as empty, so its messages were written off, and only dead sectors were tried again.

**Fix.** `vfs.Pool` knows which files there should be, and a read of one that is away fails. A file that cannot be opened is treated like dead sectors: readers wait, it is written off after a minute, and it is tried again after that. Seals and replays get the same answer.

**Test.** `TestFilesThatAreAwayHideNoMessage`.

**Cost.** A file that is deleted under a running node holds its readers up for a minute.
