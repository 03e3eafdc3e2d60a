# An all-clear for practice went to her real call

**Found by** a model tester, with `practice_all_clear_lowers_real_call`. She tapped it on the practice card, and went back from the question that followed.

**Cause.** The button unticked the shared box before anything was sent. **Fix.** It always sends at once, to its own call. Her typed words go along only where that needs no question.

**Test.** `TestWhatSheSaysOfAPracticeCallLowersNoRealOne`. **Cost.** None.
