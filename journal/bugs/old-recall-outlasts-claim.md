# After 12 assignments and recalls, a crew's claim never counted

**Found by** a model tester, by reading.

**Cause and fix.** A word lists 12 before it, and an older recall passed for unseen. What those saw is now followed too.

**Test.** `TestAClaimOutweighsEveryRecallBeforeTheOneThatItSaw`.
