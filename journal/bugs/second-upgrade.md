# A second upgrade cut off what version 1 had saved meanwhile

**Found by** a model tester. All 300 SOS were lost.

**Cause.** Files were believed by their names: see [the restore over a new folder](restore-over-new-folder.md).

**Fix.** A header of version 1 makes every other segment a stray.

**Test.** `TestSecondUpgradeKeepsWhatEitherVersionSaved`.

**Test today.** `TestAnOldFolderAndANewOneMayBeUnpackedOverEachOther`. The tests that are named above are gone.
