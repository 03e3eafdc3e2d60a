# The first order stood in silence after a missed Update and the final Cancel

**Found by** a model tester, as a lead. A sender refers only to its latest alert, and the desk misses the second of four. The Cancel withdrew the third and exited 0, with the first still in force.

**Cause.** Only the missed alert refers to the first, so nothing ties that to the rest of its chain.

**Fix.** An end with an unread alert before it fails, and names each older order of the same sender, `event` and area that nothing ties to its chain. Reading the missed alert ends that order.
It is not ended at once, since the same input can be two chains: [an outdated notice can still stand](cap-outdated-stands.md), but not in silence.

**Test.** `TestAnEndAfterAMissedUpdateNamesTheOrderBeforeThat`.

**Cost.** The command also fails where the older order is truly another chain's.

**Test today.** `TestAnOrderInDoubtStandsWithTheOtherWordsBesideIt`. See its stories "only a place ties the end" and "only the sender does". The tests that are named above are gone.
