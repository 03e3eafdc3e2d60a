# A flipped bit in the index hid calls

**Found by** a model tester (`flipped_bit_hides_calls`). The list lacked 32 at every start.

**Cause.** No checksum covered the heads of bbolt's pages.

**Fix.** [The move to SQLite](../design/index-of-calls.md#sqlite-in-blocks). Its blocks have checksums and leave no gaps, so damage cannot pass for absence.

**Test.** `TestNoDamagedPageGivesAWrongAnswer`.
