# An ending spared a call that had been triaged

**Found by** a model tester (`ending_spares_triaged_practice`). Its caller had said nothing since the preview.

**Cause.** Versions were compared, and those include desks' directions.

**Fix.** Directions are left out of the comparison.

**Test.** `TestAnEndingClosesWhatWasTriagedSinceItsPreview`, which failed before.
