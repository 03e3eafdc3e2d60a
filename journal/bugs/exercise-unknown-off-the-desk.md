# Programs away from the desk were told of no exercise

**Found by** a model tester (`exercise_unknown_off_the_desk`). Their practice calls went out as real.

**Cause.** `GET /v1/exercise` named only that of the node's own office.

**Fix.** It names any that is running, and the office's own first.

**Test.** `TestEveryNodeIsToldOfAnExercise`, which failed before.

The page does not offer to end another office's exercise: `TestADeskIsNotOfferedTheEndOfAnotherOfficesExercise`.
