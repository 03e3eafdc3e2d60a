# rsync missed the last SOS of a stopped node

**Found by** a model tester. 28 of 34 copies lacked some.

**Cause.** Records replace zeros, so the size stays, and rsync compares whole seconds.

**Fix.** A clean stop takes one byte off the claimed zeros. Cutting them all would give the reserve for SOS to other programs.

**Test.** `TestStopChangesTheSizeOfTheLastSegment`.

**Cost.** A killed node still needs `rsync -c`.

**Test today.** None, since its cause has gone with its design: a log now grows with each write. The tests that are named above are gone.
