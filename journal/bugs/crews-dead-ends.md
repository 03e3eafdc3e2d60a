# A crew was left with no way on, and no reason

**Found by** a model tester, in a browser.

**Cause.** A cancelled call showed its open duplicate with no button. A refused location had no handler, and nothing said why **Nearest** was grey.

**Fix.** The sheet offers the open call, and the list says what is lacking.

**Tests.** `TestACancelledCallLeadsACrewToTheJoinedOneThatIsOpen` and `TestACrewIsToldWhyItHasNoDistances`, which failed without it. **Cost.** None.
