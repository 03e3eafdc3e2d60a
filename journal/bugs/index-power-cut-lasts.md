# A power cut broke the list of calls for good

**Found by** a model tester (`power_cut_breaks_calls_for_good`).

**Cause.** A full node's save overwrote pages in use, and the removal of the seal was not synced.

**Fix.** [The move to SQLite](../design/index-of-calls.md#sqlite-in-blocks). A mark in the file is cleared and synced before a save, and set after its sync.

**Test.** `TestAPowerCutLeavesNoTornFileForSound` cuts at every write, and loses unsynced ones out of order. It was written after the move, and fails if either sync is left out.
