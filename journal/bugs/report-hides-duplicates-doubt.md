# The report gave a duplicate's old position as current

**Found by** a model tester, as a lead.

**Cause.** A duplicate's line had its own list of details, which lacked the address and the mark of a stale position.

**Fix.** Rows and duplicates share one list of doubts.

**Test.** `TestTheReportGivesADuplicatesAddressAndItsDoubt`, which failed without it. **Cost.** None.
