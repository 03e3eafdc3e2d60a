# A neighbour's real danger went as practice

**Found by** a model tester, with `neighbours_danger_goes_as_practice`. The practice call had outlasted its exercise.

**Cause.** Its button sent at once. **Fix.** It then opens the form, ticked, which offers a real SOS.

**Test.** `TestALifeInDangerOnANeighboursPracticeCallMayBeRealOnceTheExerciseIsOver`. **Cost.** None.
