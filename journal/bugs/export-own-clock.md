# An export on another machine lapsed claims by that machine's clock

**Found by** a model tester, as a lead. Where the export's machine was behind the node, a claim kept a call out of `--untaken` for over its hour. Where it was an hour ahead, no crew ever counted.

**Cause.** A claim's hour begins at its arrival, by the node's clock, and the export ended it by its own.

**Fix.** The export reads the node's clock from the `Date` of each status, which every release sends, and goes by that if it is 5 s or more from its own.

**Test.** `TestExportLapsesClaimsByTheNodesClock`. **Cost.** None. Behind a proxy that writes its own `Date`, the proxy's clock counts.

**Test today.** `TestAClaimLapsesByTheNodesClockAndAReaderCanGoOnFromThatLine`. The tests that are named above are gone.
