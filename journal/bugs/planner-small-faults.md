# Small faults of the simulator's report

**Found by** a model that read the simulator's reports as a planner would.

**Cause.** A row's Show kept the last caption, and zoomed out past its gap. One phone was called a cluster. A replay stopped before its last hand-over. The count of cut-off phones differed from the rows. An untested promise came before the result. The manual's example was out of date.

**Fix.** Show picks the phone at the gap, and zooms to a gap that would be too small to see. A replay lasts until its last hand-over. The summary counts the phones in no row. The rest is wording and order.

**Test.** `TestAReplayLastsUntilItsLastHandOver`, `TestTheSummaryAccountsForPhonesInNoRow`, `TestShowZoomsToAGapThatIsSmallBesideItsStretch`, and the other browser tests of the report.

**Cost.** None.
