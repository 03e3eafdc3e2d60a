# Ending one call lowered her other call

**Found by** a model tester, with `ending_practice_lowers_real_call`. "He stopped breathing" went out as "No life is in danger now".

**Cause.** Any saved end of hers unticked the danger, and an empty box is an all-clear to a call that was told "life". **Fix.** The box is cleared only when she has no other call that it speaks for, and has not ticked it since.

**Test.** `TestWhatSheSaysOfAPracticeCallLowersNoRealOne`. **Cost.** None.
