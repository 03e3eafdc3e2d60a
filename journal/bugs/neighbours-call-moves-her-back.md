# A neighbour's call moved her back to a place she had left

**Found by** a model tester, with `neighbours_call_moves_her_back`. She had typed his address over a position that the phone had found.

**Cause.** Her form went back to what she had last sent by hand, which was before that position. **Fix.** A position that the phone finds is kept as hers at once.

**Test.** `TestANeighboursCallDoesNotMoveHerBack`. **Cost.** None.
