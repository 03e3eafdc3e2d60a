# A failed read of the index killed the node

**Found by** a model tester (`read_error_kills_node`). A disk failed its reads for 3 s, and the node died of SIGBUS.

**Cause.** bbolt maps its file, and its first pages were read outside our guard.

**Fix.** [The move to SQLite](../design/index-of-calls.md#sqlite-in-blocks), which reads by system calls. A failed read counts as damage, and the index is built again. That page has the costs.

**Test.** `TestAFailedReadIsDamageAndNothingWorse`. It was written after the move, and fails if the error is not taken for damage.
