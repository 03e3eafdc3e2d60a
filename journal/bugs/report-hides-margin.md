# The desk's report printed a coarse position as exact

**Found by** a model tester (`report_hides_margin`).

**Cause.** It left out `within_m`.

**Fix.** Each call's and each duplicate's position has its margin.

**Test.** `TestTheReportGivesEachPositionsMargin`.

**Cost.** None.
