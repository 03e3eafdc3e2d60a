# A restore that brought no message made a full node's followers start over

**Found by** a tester (a model), when `own_backup_rolls_folder_back.py` failed again. It came with [the fix for restored places](feed-misses-restored-places.md).

**Cause.** The start took each file that was older than `kept_since` for one that had come back. A file that has always been there can be so too, as can a log with no messages.

**Fix.** The restore's sign is no longer empty if it has added files that can hold others' messages, and only then do the dates count.

**Test.** `TestFollowersOfAFullFolderStartOverOnlyIfARestoreBringsMessages`. **Cost.** Followers may still start over needlessly after a restore that adds only newer messages.
