# A Cancel for one area withdrew a block that named none

**Found by** a model tester. An alert said "Leave Mill Lane" and, with no area, "Boil all tap water". The Cancel for Mill Lane withdrew both, with exit code 0. `e3c66b8` did so too.

**Cause.** A notice ended once all of its named areas had.

**Fix.** A notice remembers that it has such a block. If only Cancels and all-clears have ended its areas, that block stands, and the command fails and says why. A later edition still ends it.
A block in a language that names no area at all is taken for a translation, and ends with the rest.

**Tests.** `TestSequencesComeToTheSameInAnyOrder`, `TestSequencesThatReferOnlyToTheFirstAlert` and `TestAnOrderThatMayHaveEndedStandsAndIsNamed`, each in its rows on blocks with no area.

**Cost.** Two bytes in such a notice, which earlier releases pass over. General advice with no area must be withdrawn by hand after a Cancel that names areas.

**Test today.** `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt`. See its story "a block with no area", which is also read again. The tests that are named above are gone.
