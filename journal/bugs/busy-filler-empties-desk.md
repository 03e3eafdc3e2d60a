# A program that went on filling the disk emptied a desk

**Found by** a model tester (`busy_filler_empties_desk`). 2.5 s cost 2,829 to 3,733 of 4,000 calls.

**Cause.** With [its reserve taken](busy-filler-eats-reserve.md), the store deleted file after file for room that the program took too. That file has the fix, its test and its cost.
