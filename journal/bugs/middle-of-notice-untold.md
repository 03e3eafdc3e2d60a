# A part of a notice that comes while another is still missing raises no alert (gone with its design)

**Found by** a model tester, as a gap in [the fix for the rest of a notice](rest-of-notice-untold.md). A notice of three parts is acknowledged with one. The second is shown in silence, and the alert comes only with the third.

**Cause.** The page remembers that an edition was read in part, and not how much of it.

**Why it stays.** It was found too late for a fix to be tested. Nothing was built.

**Left to try.** Remember how many parts were missing, and alert when fewer are.

**Test.** `TestKnownBugPartOfANoticeThatStillLacksAnotherIsNoAlert`.

**Test today.** `TestPartOfANoticeThatStillLacksAnotherIsAnAlert`. The tests that are named above are gone.
