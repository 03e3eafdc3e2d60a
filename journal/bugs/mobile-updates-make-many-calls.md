# An app that kept its old call's id made a call with every update

**Found by** a model tester, on real processes. It came with [the fix for a wiped phone](mobile-update-after-wipe.md).

**How it showed.** A wiped app sent five positions for its old call. The desk had six open calls.

**Cause.** Each update became a call, and nothing remembered that.

**Fix.** The node notes in memory which call took another's place, and sends later updates there. The desk now has two. A cancel is not passed on, since she may mean to end only the older of the two.

**Test.** `TestLaterUpdatesOfAnOldCallGoToTheOneThatTookItsPlace`.

**Cost.** Such an app still makes one call after each start, and its cancel of the old id ends none of them.

**Fixed** by [the new model of calls](../design/calls.md). The test is `TestAWipedPhoneMakesOneNewCallHoweverOftenItStarts`.
