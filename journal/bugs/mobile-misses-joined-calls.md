# `mobile` told the main caller of a joined row that nobody was coming

**Found by** a model tester (`mobile_misses_joined_calls`).

**Cause.** A `Call` had its `Main`, and nothing of its duplicates.

**Fix.** It has its `Duplicates`, and a main call counts their helpers. A duplicate's count is as before, since apps add its main call's.

**Test.** `TestTheMainCallOfAJoinedRowHasItsDuplicatesAndTheirHelpers`, which failed without it. **Cost.** One new field.
