# A drill dropped the sends that its own backup had held up, and blamed the node

**Found by** CI's `TestDrillWithEveryFault`, once, on a machine whose disk was busy. The judge said that two SOS at the phone with the backup had got no answer in 22 s.

**Cause.** One goroutine plays a phone's faults and sends, and the backup's syncs took it 3.7 s. A send that is over 2 s late is taken to have fallen due while the machine was frozen, and is not made.
No freeze was on record, so the judge charged the node with sends that it had never seen.

**Wrong guess.** That the server had lost an answer, since its reads had just been changed. The run's worst lateness, 1.74 s for the next send, fitted a backup that ended at 5.7 s.

**Fix.** The time in a phone's own backup does not count, so those sends are made, and the node must answer them. The scenario and the judge are as they were. A backup that takes over 5 s still fails the run.

**Test.** `TestASendThatABackupHeldUpIsStillMade`. With 0.3 s added to each file of the backup, the drill failed in the same words before, and passes now (one run each).

**Cost.** None: the node is unchanged.
