# `notice cap` failed for a part that another command was about to send

**Found by** a model tester, with [the mixed editions](notice-editions-mixed.md). One parallel reading in five exited 1 with "lacks a part", though the notices came out right.

**Cause.** The command kept the failure of its first look.

**Fix.** It waits and looks again while a part is missing, and that failure counts only at the last look.

**Test.** `TestAnEditionThatIsStillBeingSentIsNoLastingFailure`. **Cost.** A part that is truly missing is reported about 2 s later.

**Test today.** `TestNoticesAreThoseOfAPlainModelHoweverAlertsAreRead`. It reads generated alerts shuffled, interrupted, at once and again, some from wrong clocks. The tests that are named above are gone.
