# A crew's answer held up the caller's update

**Found by** a model tester, with `crew_holds_up_her_update`. It was never released. While an index of 250,000 calls was rebuilt, "on my way" took 9.7 s and her update 8.2 s.

**Cause.** To reach joined calls, every helper's act waited for the whole index, and held its call's turn meanwhile.

**Fix.** An act waits out of turn, and then starts again. `on_my_way` and `withdraw` wait only to undo a `resolved` on their own call. The two now take 0.9 s and 0.4 s.

**Tests.** `TestAnActThatWaitsForTheIndexHoldsUpNoPlea` and `TestACrewsAnswerToAFreshCallDoesNotWaitForAllOfHistory`, which failed before.

**Cost.** `resolved` and a desk's acts still wait for a rebuild. During one, a crew's `resolved` that stands only on a duplicate outlasts its answer to the main call.
