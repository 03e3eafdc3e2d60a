# An all-clear for one street ended the whole order

**Found by** a model tester, as a lead. The English block of an Update was marked `AllClear`, and its Spanish one was not.

**Cause.** An Update that is not just an all-clear ends all that it refers to, and the unmarked translation made it one.

**Fix.** An Update that is just an all-clear in any one of its languages reaches only its own places.

**Test.** `TestAnAllClearForOneStreetEndsNoMoreThoughItsTranslationIsNotMarked`.

**Cost.** If the other language really has other news, the old order stands beside it and the desk is asked.
