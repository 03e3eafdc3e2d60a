# A danger that was ticked anew missed the neighbour's call

**Found by** a model tester, with `neighbour_loses_danger_after_her_rescue`. So did a number of people that equalled her own.

**Cause.** A field counted as new only if it differed from what she had last sent. **Fix.** It also counts if she has set it since.

**Test.** `TestWhatSheSetsAnewGoesToTheNeighboursCall`. **Cost.** None.
