# A stranger's made-up id undid a join

**Found by** a model tester, with `stranger_splits_and_joins`.

**Cause and fix.** Rows held half of the id that they were joined into, and codes at most 60 bits. Both can now hold all of it. A call with no first message does not lengthen the code of one that it imitates.

**Test.** `TestAMadeUpIDTakesNeitherDuplicatesNorACode`.
