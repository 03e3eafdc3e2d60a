# A crew that had been taken off the list could be assigned

**Found by** a model tester, from reading. A stale screen, or a program with the crew's id, could leave a call waiting for it.

**Cause and fix.** `assign` asked only whether the crew had signed on and not off. It now refuses one that is no longer listed, with `not_found`.

**Test.** `TestAForgottenCrewIsGivenNoJobUntilItSignsOnAgain`. **Cost.** None.
