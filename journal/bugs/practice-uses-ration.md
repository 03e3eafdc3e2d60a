# Practice calls used up the ration for real ones

**Found by** a model tester. After 300 residents at one address had practised, 200 of their real SOS got 429.

**Cause.** Both kinds of call had one ration.

**Fix.** Practice has its own.

**Test.** `TestPracticeLeavesTheRationOfRealCalls`.

**Cost.** An address can send twice as many calls, if half are practice.
