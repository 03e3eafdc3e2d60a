# `exercise end` left a shelter with a slow clock in the exercise

**Found by** a model tester (`exercise_end_leaves_slow_shelter_practising`).

**Cause.** With no practice call open, and the exercise run out at the desk, the command stopped after its preview.

**Fix.** It still sends the ending, which withdraws that exercise once.

**Test.** `TestEndWithdrawsAnExerciseThatHasRunOutOnlyByTheDesksClock`, which failed without it. **Cost.** None.
