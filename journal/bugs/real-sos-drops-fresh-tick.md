# A real SOS dropped a danger that was ticked after practice

**Found by** a model tester, with `real_sos_drops_fresh_tick`. The practice call had had the same tick.

**Cause.** The note of what was made up outlived the clearing of the box. **Fix.** Setting a field, or ending the call, drops that note.

**Test.** `TestARealSOSKeepsADangerThatWasTickedAfterPractice`. **Cost.** None.
