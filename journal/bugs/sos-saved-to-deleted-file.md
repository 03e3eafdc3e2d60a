# SOS were saved to files that had been deleted

**Found by** a model tester (`moved_while_running_loses_later_sos`). After `mv` of a running node's folder to another disk, or `rm -r` of its files, each SOS got an id and was gone at the restart.

**Cause.** A file that is open takes writes and syncs though it has no name.

**Fix.** A sync fails if its file has no link left. The send is tried again in a new segment's files, and fails if the folder itself has gone.

**Tests.** `TestSOSIsNotSavedToAFileThatHasBeenDeleted`, `TestSOSIsRefusedOnceTheFolderHasBeenDeleted`.

**Cost.** One `fstat` for each synced file. A file system that counts no links cannot tell, and nor can NFS, which renames such a file.
