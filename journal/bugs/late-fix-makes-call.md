# A late fix made a call by itself

**Found by** a model tester. Locate me answered after she had cancelled with her node down, and its update became a new call that said "SOS".

**Cause.** The page's own update was treated as her plea. **Fix.** It is marked, and is dropped if she has no open call.

**Test.** `TestLateFixMakesNoCall`. **Cost.** None.
