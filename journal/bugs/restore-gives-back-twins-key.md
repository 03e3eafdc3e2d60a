# A clone's own backup gave it its twin's key back

The tester of the fixes to restores, which was a model, found it with the script `restore_gives_back_twins_key`. Those fixes had caused it. The two then shared a key.

**Cause.** [Only present keys were compared](restore-keeps-wrong-key.md). The author had changed the test that forbade this, and the tester rightly called the new form weaker.

**Fix.** A folder keeps its key if its history goes on from the backup's and it has since left that key to a copy. The command says so. The test has its old check again.

**Test.** `TestARestoreBringsBackSettingsButNotAKeyThatWasGivenUp`, which failed without the fix.
