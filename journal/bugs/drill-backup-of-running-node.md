# A drill's backup could abort the drill

**Found by** a tester, a model: in 3 of 4 drills with 110 backups of phones with small disks, the command ended with "no such file or directory" and wrote no record. `a28b1ab` has it too.

**Cause.** The drill sent the node a signal to stop, and copied at once. A rename or a removal that was under way still landed.

**Fix.** On Linux, a freeze returns only once the kernel says that the whole process has stopped. That holds for a pause too.

**Test.** `TestFrozenProcessHasStopped`, which failed 5 of 5 times without the fix. The tester's script lost its record in 1 of 3 runs before, and in none of 3 after.

**Cost.** A backup or a pause waits for a sync that is under way. Other systems do not wait, and still have the bug.
