# 2,000 stalled readers held 1.2 GB

**Found by** a model tester, with 300 notices, and 1.0 GB with the map's library.

**Cause.** Each connection held its whole answer for up to 90 s, and its own copy of a file that was not compressed.

**Fix.** The long answers to residents, and those to crews, have a budget of 64 MB (`gate.Budget`). Files are read as they are sent. In one run with 2,000 stalled readers, the peaks were 137 MB and 260 MB.

**Test.** `TestStalledReadersHoldBoundedMemoryAndMakeWay`.

**Cost.** While a budget is spent, a request for a long answer is closed, and must be repeated.
