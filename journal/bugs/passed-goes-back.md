# "Passed" went back, and stayed false through a catch-up

**Found by** the outside check, which was then changed to excuse it.

**Cause.** It was shown from memory. The disk had only a prefix, which moved once a neighbour had caught up.

**Fix.** Each message passes by itself, and shows once that is synced. See [the fuller entry](passed-nobody-has-it.md).

**Test.** `TestPassedIsShownOnlyOnceItWouldSurviveACrash` and `TestPassedIsFoundAfterLostLinksAndARestart`.

**Cost.** As there.
