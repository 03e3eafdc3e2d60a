# `trust list` hid the keys that still counted

**Found by** a model tester, on a list with one bad line.

**Cause and fix.** It printed only the fault. It now prints the sound keys too, and still exits 1.

**Test.** `TestTrustListPrintsTheKeysThatStillCount`. **Cost.** None.
