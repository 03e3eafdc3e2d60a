# A failed sync and a kill shut the inbox

**Found by** the store's model, in seed 7 of the lives of upgraded folders.

**Cause.** A sync failed, and its file of own messages could not be cut back. The store went on as another start, and was killed before it had deleted that file. The next start took it for another history's.

**Fix.** A file of own messages whose log is empty was never synced, so nothing can have been handed over with it.

**Test.** `TestOwnFileThatAFailedSyncHasLeftShutsNoInbox`, which failed without the fix.

**What is left.** If the log could not be cut back either, the application must still resume once. That loses and repeats nothing.
