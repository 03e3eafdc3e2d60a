# A withdrawn "I am safe" still stood among the messages

**Found by** a model tester (`withdrawn_check_in_in_messages`).

**Cause.** Only the search asked whether a check-in had been taken back.

**Fix.** The board leaves it out too. One whose sender has called since stays, with its time, since her call is listed beside it.

**Test.** `TestAStoppedCheckInThatWasSavedCanBeTakenBack`, which failed without it. **Cost.** A page of messages can be short of its count.
