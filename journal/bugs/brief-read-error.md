# Three seconds of EIO took saved SOS out of history for good

**Found by** a model tester. A lone boat's 20 SOS never left it.

**Cause.** A failed read came back as zeros, and so as damage. Nothing read a known hole again.

**Fix.** Reads of every file are tried again, from one allowance of 5 s. The scrub does not wait, and comes back for a minute. A draft that met a failed read is thrown away. Known holes are
read again every 5 s and at a start, and what is sound is appended, also in folders of earlier releases. A loss record now takes out all that is in its stretch, so a replay agrees with the running store.

**Test.** `TestBriefFailureOfReadsIsNoDamage`, `TestScrubWaitsOutAFailureWithoutHoldingTheNodeUp`, `TestMessagesComeBackAfterALongFailureOfReads` and `TestFailedReadIsNotCopiedAsZeros`.

**What went wrong on the way.** The first version [wedged the node](revived-unsynced.md), and [counted messages twice](revived-counted-twice.md).

**Cost.** The node could wait 5 s under its lock, and past that a read still counted as damage, until [a later fix](long-read-error.md).

**Test today.** `TestNoReaderPassesOverAFailedReadOrTakesItForDamage` and `TestDeadSectorIsWrittenOffOnceAndItsMessagesComeBack`. The tests that are named above are gone.
