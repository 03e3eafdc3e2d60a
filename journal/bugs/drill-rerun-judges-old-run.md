# A drill on several machines that was run again gave the earlier verdict

**Found by** a tester, a model. After a run with `--keep`, the same command with another binary exited 0 in 3 s with the old verdict, and started no node. Only a line of progress said that it was joining the earlier run. `a28b1ab` has it too.

**Cause.** `--keep` leaves each machine's journal, by which a lost machine rejoins its run. Nothing marked that run as over.

**Fix.** A machine marks its folder once it has handed its record over, or judged the run. A later command refuses that folder, and says what to do.

**Test.** `TestDrillThatIsOverIsNotRejoined`.

**Cost.** After `--keep`, the next run needs another `--data`. A folder that an earlier release kept has no mark. A run that was interrupted on every machine is still rejoined, and its verdict says that they were down.
