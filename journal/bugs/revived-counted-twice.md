# Messages that came back were counted twice

**Found by** a model tester. Own messages took twice their room, and 747 were said to be given up with none missing.

**Cause.** The old copy, in a known hole, was still counted, kept and given up.

**Fix.** It is taken off the count, and thinning drops it silently.

**Test.** `TestMessagesThatComeBackAreCountedOnce`.

**Test today.** `TestDeadSectorIsWrittenOffOnceAndItsMessagesComeBack`. The tests that are named above are gone.
