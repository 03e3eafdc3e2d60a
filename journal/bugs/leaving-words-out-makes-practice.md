# Leaving words out made her next SOS practice

**Found by** a model tester, with `leaving_words_out_makes_practice`. Her real call had just been closed, during an exercise. By reading, the button also did nothing while her own end was unsent.

**Cause.** It forgot the closed call, with the time of its close. **Fix.** It only marks the calls whose words are not to be repeated.

**Test.** `TestLeavingWordsOutKeepsHerButtonReal`, `TestWordsCanBeLeftOutWhileHerEndWaits`. **Cost.** None.
