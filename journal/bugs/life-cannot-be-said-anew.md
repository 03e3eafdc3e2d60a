# She could not say anew that a life was in danger

**Found by** a model tester, with `caller_cannot_say_life_anew`. A desk had lowered her call.

**Cause.** The button went by her own word, and the page never repeats a detail. **Fix.** It goes by the call's danger, and always sends hers.

**Test.** `TestHerWordOnTheDangerCountsAfterTheDesks`. **Cost.** None.
