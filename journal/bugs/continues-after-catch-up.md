# Her cancel left open an old call that had just come back

**Found by** a model tester, with `continues_after_catch_up_leaves_two`.

**Cause and fix.** Only a call that the node lacked was tied to the new one. An open one of hers now is too. To update it instead would give a retry another id.

**Test.** `TestBothCallsEndWhoeverCancelsAndWheneverTheOldOneCameBack`.
