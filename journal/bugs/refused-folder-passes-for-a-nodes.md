# A folder that a start had refused passed for a node's afterwards

**Found by** a tester, a model, from the code. A test then showed it. So a command with the same wrong `--data` no longer said that the folder is not a node's.

**Cause.** The look for a header leaves an empty `format`, and `store.IsIn` went by the name.

**Fix.** An empty file does not count. **Test.** `TestRefusedStartDoesNotMakeAFolderPassForANodes`. **Cost.** None.
