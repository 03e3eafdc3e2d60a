# A program's node kept a removed key

**Found by** a model tester (`library_keeps_removed_key`), with `rescue` and with `mobile`.

**Cause.** They gave the index its keys once, at the start.

**Fix.** Their index asks the folder's list at each read.

**Test.** `TestAKeyThatAnotherProgramRemovesStopsCounting`.

**Cost.** One `stat` for each read.
