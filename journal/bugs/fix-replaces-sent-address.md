# A late fix took away her address

**Found by** a model tester, with `late_fix_says_she_left_her_flat`. Crews read "Was at: flat 4B".

**Cause.** A fix replaced whatever the field held when she asked for it. **Fix.** It joins words that were first sent during its search.

**Test.** `TestAFixThatFollowsHerAddressKeepsIt`. **Cost.** None.
