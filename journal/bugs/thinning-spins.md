# Thinning tried for ever on a full disk

**Found by** a model, while it wrote another test.

**Cause.** A round that finds no room is tried once more, smaller, before the store rests. That was forgotten as soon as the drafts were written, so a disk with room for them and none for the keys never rested.

**Fix.** It is forgotten when a round ends.

**Test.** `TestThinningThatCannotFinishRests`.

**Cost.** None.

**Test today.** `TestGivingUpSpaceRestsWhileItCannotFinish`. The code that had the bug went with [the old store](../design/store.md), so this test was written afresh, and holds the present one to the same rule.
