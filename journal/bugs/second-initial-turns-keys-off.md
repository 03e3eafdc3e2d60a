# N and then L in the list of dangers turned the desk's keys off

**Found by** a model tester, in a browser.

**Cause.** The guard against typing took both letters for one word, however long the pause. A browser starts a new word after a second.

**Fix.** So does the guard.

**Tests.** `TestAListTakesAnotherInitialAfterAPause`, which failed without it.
