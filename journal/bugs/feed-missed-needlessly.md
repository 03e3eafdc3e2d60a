# The feed can say `missed` for a lapse that cost the follower nothing

**Found by** a model tester, on real nodes. It came with the fix of [the dropped lapse](feed-drops-lapse.md), and no release has had it before.

**How it showed.** At a desk past `--calls-memory`, a taken call was dropped, came back and was cancelled. A follower that had heard all of that got `missed` once, at the time when the claim would have lapsed.

**Cause.** The list keeps only the seconds at which trimmed claims lapse, and not whose they are or where.

**Why it stays.** No fix was built. The fix that brought it stays, since a call that nobody is sent to again is worse than a needless export.

**Left to try.** Count the claims of each second, and take one off when its call comes back.

**Test.** `TestAFollowerMissesNothingByTheLapseOfACallThatCameBackAndEnded` is expected to fail.

**Since then** [the index on disk](../design/index-of-calls.md) drops no call and no words, so what was left open here is gone.

**Test today.** `TestEveryKindOfCursorIsToldOfALapseOnce` and `TestMissedMeansOnlyARealLoss`. The tests that are named above are gone.
