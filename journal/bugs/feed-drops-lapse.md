# The feed said nothing of a lapse on a call that the list had dropped

**Found by** a model tester, on real nodes. `a28b1ab` has it too.

**How it showed.** With `--calls-memory 1MB` and 3,000 calls, a taken call was dropped from the list, and its claim then lapsed. A follower that was current all along held it as taken for good, and never got `missed`.

**Cause.** `missed` went only by places in history, and the follower was past the call's last message. A lapse has no message.

**Fix.** The list keeps the seconds at which trimmed claims lapse. A follower that goes on from each page's `next`, and passes one, gets `missed`, and a waiting request wakes for it.

**What stays.** A follower that goes on from a call's `cursor` or `next` is told only if it is waiting at that moment, since [it would otherwise be told for ever](feed-spins-on-dropped-lapse.md). `TestAFollowerWithACallsCursorIsToldOfADroppedLapse` is expected to fail.

**Considered, and not built.** To keep only the latest such time would say `missed` to every request for up to an hour, so no follower could wait. To bring the call back would need what the shelf may have forgotten.

**Test.** `TestAFollowerIsToldOnceOfEachLapseThatTheListHasDropped`. The tester's script now gets `missed` once with 1 MB, and never with 100 MB.

**Cost.** About 15 KB. A list that is over its limit can also [say `missed` needlessly](feed-missed-needlessly.md).

**Since then** [the index on disk](../design/index-of-calls.md) drops no call and no words, so what was left open here is gone.

**Test today.** `TestEveryKindOfCursorIsToldOfALapseOnce` and `TestAFollowerIsToldOnceThatAClaimWasGivenUp`, only in part: neither drops a call for want of memory. The tests that are named above are gone.
