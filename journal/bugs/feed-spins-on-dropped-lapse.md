# A long poll with a call's cursor never waited once a dropped claim had lapsed

**Found by** a model tester, on real nodes. It came with the fix of [the dropped lapse](feed-drops-lapse.md), and no release has had it.

**How it showed.** 4,624 answers in 3 s, each with `missed` and no call.

**Cause.** A call's cursor asks for the lapses since its last message, and an answer with no call gave such a follower no newer one.

**Fix.** Only a cursor that has a time of its own, as a page's `next` does, is told of dropped lapses that have passed.

**Test.** `TestACallsCursorIsNotToldOfADroppedLapseAtEveryRequest`. The tester's script makes one request in 3 s.

**Cost.** Such a follower still has the earlier bug.

**Test today.** `TestEveryKindOfCursorIsToldOfALapseOnce` and `TestAFollowerIsToldOnceThatAClaimWasGivenUp`, only in part: neither drops a call for want of memory. The tests that are named above are gone.
