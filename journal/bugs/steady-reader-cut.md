# A client that kept reading was cut off

**Found by** a model tester. At 128 kbit/s `history` printed nothing, and exited 1 after 90 s.

**Cause and fix.** The 90 s ran from the request. Every connection now gets them afresh for each 32 KB that it writes, which also replaced three handlers' own deadlines.

**Test.** `TestOnlyAReaderThatStopsIsCutOff`. **Cost.** None.
