# Closing a duplicate took its danger off the row, unannounced

**Found by** a model tester, in a browser. The clerk closed a call with a life in danger as "duplicate", and its row dropped from 6 people to 1.

**Cause.** The dialog read as for any call. **Fix.** It says what the row will lose, and that a duplicate needs no close. The close itself stays, since one of two callers may really be safe. The call has [a row under Ended](closed-duplicate-cannot-reopen.md).

**Test.** `TestADuplicateThatIsClosedAloneCanBeFoundAndReopened`. **Cost.** None.
