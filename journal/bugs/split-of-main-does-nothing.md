# `dispatch split` and `unassign` said "Sent" and changed nothing

**Found by** a model tester (`split_of_main_does_nothing`).

**Cause.** A row shows its main call's code, which is joined to nothing. Any crew can be unassigned.

**Fix.** `split` refuses a main call, and names a duplicate. `unassign` refuses a crew if only others have the call, and names them. My first try sent it all the same, with a warning.

**Test.** `TestAShiftAtTheCommandLine`, which failed without it. **Cost.** None.
