# An ending closed a call that its preview left out

**Found by** a model tester, with `ending_closes_unpreviewed_call`.

**Cause and fix.** It spared only the exercises that other offices were running by then. A preview's `seen` now names those that it spared.

**Test.** `TestAnEndingSparesAnotherOfficesCallsThoughItsExerciseHasEnded`.
