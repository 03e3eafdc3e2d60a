# A crew's decline was sent as "on my way"

**Found by** a model tester, with `sign_off_says_on_my_way`, `decline_says_on_my_way` and `turn_back_says_on_my_way`. The caller waited for a boat that had refused.

**Cause and fix.** The node took any `withdraw` after `resolved` for an undo, and sent a claim instead. That guess is deleted. The page's "Undo resolved" now sends `on_my_way` itself, beside a "Turn back".

**Test.** `TestAWithdrawIsNeverSentAsAClaim`, `TestRandomActsOnJoinedCalls`. **Cost.** A program that undid `resolved` with `withdraw` must send `on_my_way`.

`TestACrewCanTurnBackOutOfReachAfterItHasResolvedByMistake` holds it on the page.
