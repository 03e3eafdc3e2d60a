# A log with only hand-overs kept tiny ones from making way for an SOS

**Found by** the store's model, in seed 6001385. An SOS was refused beside 25 KB of others' logs with no keys.

**Cause.** [Tiny logs go together](unsealed-log-keeps-sos-out.md) only if they adjoin, and one with none of others' messages ended the row. A block was also counted for each order that had its file already.

**Fix.** Such a log joins the row, and only orders with no file count.

**Test.** `TestLogsWithOnlyMarksDoNotPartTinyOnesThatMakeWayForAnSOS`, for the first cause.

**Cost.** An own message in such a log is left with one copy, as in any log that goes for an SOS.
