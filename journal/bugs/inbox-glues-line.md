# The inbox command glued a line to its own fragment

**Found by** a model tester. With `inbox --json >> FILE` on a disk that filled, the next run printed the message straight after its fragment.

**Cause and fix.** The ledger did not note a partial write. It does now, and the next line is preceded by a line feed if the output is a file with something in it.
Cutting the fragment off would make `tail -f` read the file again.

**Test.** `TestInboxBeginsALineAfterItsOwnFragment`. **Cost.** A new kind of record in the state file, which earlier releases [pass over](old-inbox-refuses-state.md).
