# An unsent end closed a plea that came after it (fixed)

**Found by** a run of CI at `9fcbbc2`, in which `TestPleaAfterAnUnsentEndIsANewCall` failed.

**Cause.** The page tries each unsent letter by itself, and a plea never waits for an end. The node writes what an act had seen when it saves that act.
So if news for a neighbour's call overtook her earlier "help has come", that end saw the news and closed it. News of her own call already made a new call at once.

**Fix.** Any plea behind an unsent end of its call does so. To have it wait for the end would hold an SOS up behind a status.

**Test.** `TestEndThatIsOvertakenByALaterPleaDoesNotEndIt` forces that order.
