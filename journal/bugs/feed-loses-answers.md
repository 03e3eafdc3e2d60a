# The feed lost crews' answers in silence

**Found by** a model tester.

**How it showed.** At the memory limit, 40 of 40 new "on my way" from one station came as untaken, with `missed: false`.

**Cause.** A key with over 1% of the list lost its answers first, however new, and nothing noted the loss.

**Fix.** A key's answers have an eighth of the memory, and its oldest go first. A call that loses one is `partial`, and a follower that may not have had it is told `missed`.

**Test.** `TestACallThatLosesAnAnswerIsMarkedAndItsFollowerTold`.

**Cost.** None.

**Test today.** `TestAFollowerIsToldOnceThatAClaimWasGivenUp`, only in part: it checks that the follower is told, and not the call's mark. The tests that are named above are gone.
