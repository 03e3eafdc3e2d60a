# A drill on several machines that is run again gives the earlier verdict (open)

**Found by** a tester, a model. After a run with `--keep`, the same command with another binary exited 0 in 3 s with the old verdict, and started no node. Only a line of progress said that it was joining the earlier run. `a28b1ab` has it too.

**Cause.** `--keep` leaves each machine's journal, by which a lost machine rejoins its run. Nothing marks that run as judged.

**Test.** None. Until it is fixed, give each run a new `--data`.

**Left to try.** Nothing was built. A machine could rename its journal once the run has been judged.
