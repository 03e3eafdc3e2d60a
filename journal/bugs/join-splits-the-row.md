# A join made two rows of one

**Found by** a model tester, with `join_splits_the_row`.

**Cause and fix.** A ring was looked for only at the group's head. The whole way there is now followed.

**Test.** `TestAJoinMakesNoRingBelowAGroupsHead`.
