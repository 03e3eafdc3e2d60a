# A half-full folder was not mended by its backup

A tester, which was a model, found it at `8177236a` with the script `half_full_folder_not_mended`. The restore "needed 0 files", and about 560 calls stayed lost.

**Cause.** `Restore` guessed that a missing file had been given up, from a mark that is set at half full.

**Fix.** The guess is gone. Every missing file is put back, and [the start decides](refreshed-spare-loses-calls.md). Only where the disk has no room are files left out, those older than all of the folder's, and the command says so.

**Test.** `TestARestoreMendsAHalfFullFolder`, which failed without the fix. The script now passes.

**Cost.** A restore into a full folder writes files that the start deletes again.
