# Own messages that came back took a folder over its limit

**Found by** a model tester. SOS was refused for 7 s.

**Cause.** All were written at once, beside their old copies.

**Fix.** A running store takes them back up to the ceiling of own status, or half a segment past it while nothing is being thinned. Thinning may free each old copy as soon as the new one is synced. A start still takes all, and then counts as having had its limit lowered, so that SOS is taken.

**What went wrong on the way.** Old copies were freed only at the next pass over the holes, so the folder still crept up to its limit.

**Test.** `TestMessagesThatComeBackKeepToTheLimit`.

**Cost.** On a full node they return over several seconds.

**Test today.** `TestOwnMessagesThatComeBackToAFullFolderKeepNoSOSOut`. The code that had the bug went with [the old store](../design/store.md), so this test was written afresh, and holds the present one to the same rule.
