# A crew out of reach resolved a joined call that it was never shown

**Found by** a model tester (`offline_resolved_covers_unseen_duplicate`).

**Cause.** A row of the list leaves out its duplicates, but its version covers them, and it did not count as abridged.

**Fix.** It says that it is only a part, and `resolved` from it goes to that call alone. A turning back still reaches all.

**Test.** `TestACrewOutOfReachResolvesNoDuplicateThatItWasNotShown`, which failed without it. **Cost.** The row stays untaken until the crew says it again in reach.
