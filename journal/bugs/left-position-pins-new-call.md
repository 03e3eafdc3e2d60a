# A position that she had left pinned a new call

**Found by** a model tester, with `with_me_gives_place_she_left`. It did so by "They are where I am", and after "Help has come".

**Cause.** The copy dropped the doubt, and a rescue raised none. **Fix.** The doubt is copied, and "Help has come" raises it.

**Test.** `TestAPositionThatSheMayHaveLeftPinsNoNewCall`. **Cost.** None.
