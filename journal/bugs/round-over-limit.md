# A folder passed its limit while it thinned

**Found by** the outside check, in "long-flood": 2,003,944 bytes with a limit of 2 MB. [Thinning in rounds](slow-small-folder.md) had brought it.

**Cause.** The room of the old files counted as free once the new ones had their names. That was one segment before, and is an eighth of the folder in a round.

**Fix.** They count until they are removed.

**Test.** `TestRoomThatARoundFreesIsNotUsedBeforeItsFilesAreGone`.

**Test today.** `TestPowerCutAtEveryStepOfGivingUpSpace`. The tests that are named above are gone.
