# A crew's answer held up the caller's update

**Found by** a model tester, with `crew_holds_up_her_update`. It was never released. While an index of 250,000 calls was rebuilt, "on my way" took 9.7 s and her update 8.2 s.

**Cause.** To reach joined calls, every helper's act waited for the whole index, and held its call's turn meanwhile.

**Fix.** An act waits out of turn, and then starts again. `on_my_way` and `withdraw` wait only to undo a `resolved` on their own call. The two now take 0.9 s and 0.4 s.

**Tests.** `TestAnActThatWaitsForTheIndexHoldsUpNoPlea` and `TestACrewsAnswerToAFreshCallDoesNotWaitForAllOfHistory`, which failed before.

**Cost.** During a rebuild, `on_my_way` goes only to its own call, unless it undoes a `resolved` there.

**Later.** A `resolved`, a `withdraw` or a close now searches history for the joins of its call, and has the index read only as far back as those calls (`TestAnEndWaitsOnlyForTheHistoryOfItsGroup`). A group of over 8 calls, and a desk's triage, assignment, join or split, still wait for all.
