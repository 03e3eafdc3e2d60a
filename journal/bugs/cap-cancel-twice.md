# Reading a Cancel twice withdrew another county's order

**Found by** a model tester.

**How it showed.** The Cancel for Ash was read, then its alert for Ash and Birch, then the Cancel again. Birch's order ended.

**Cause.** Ash's notice was never sent, so the Cancel seemed to name none of the alert's areas, which ends it wholly.

**Fix.** A part that ends before it is sent leaves its areas in its withdrawal.

**Test.** `TestSequencesComeToTheSameInAnyOrder`.

**Cost.** None.

**Test today.** `TestNoticesAreThoseOfAPlainModelHoweverAlertsAreRead`. It reads generated alerts shuffled, interrupted, at once and again, some from wrong clocks. The tests that are named above are gone.
