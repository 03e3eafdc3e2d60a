# Renaming a running node's folder emptied its trusted keys

**Found by** a model tester. After `mv` sends went on, but the notice in force was gone, and nothing was logged.

**Cause.** The store holds the folder itself. The list of keys was read by its path, and a missing file is an empty list.

**Fix.** `floodlight node` reads the list through a handle on the folder. To keep the last list instead would have left a key trusted that is removed under the new name.

**Test.** `TestWatchFollowsAFolderThatIsRenamed`.

**Cost.** One more open file. A list that is a symbolic link out of the folder is still found by path, as is an app's under `mobile`.
