# Names were not found as people type them

**Found by** a model tester (`safe_misses_plain_spelling`). `safe find` missed Hawaiian, Arabic, Hebrew and Greek names, and a search of calls missed Đặng and Søren.

**Cause.** A loop of our own dropped only Latin accents, and lowered letters where it should have folded them. Only one search had the table of letters with strokes.

**Fix.** Both use one transform of `golang.org/x/text`, and one table for what Unicode does not take apart. A search of calls ignores apostrophes.

**Test.** `TestARelativeFindsANameAsSheWouldTypeIt` and `TestASearchOfCallsSpellsNamesAsOneOfPeopleDoes`, which failed before.

**Not chosen.** Dropping every mark would take the vowels out of Hindi and Thai.

**Cost.** The index is built again once. Folding the 70 letters of a call takes 3 µs, in one run on a busy machine.
