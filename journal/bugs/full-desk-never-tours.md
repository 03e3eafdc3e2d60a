# A desk that had thinned once never searched beyond a forgetful relay

**Found by** a model tester. A boat's SOS, newer than all that the desk kept, never came, and it said that it was current.

**Cause.** Any node that was short of room left that search out.

**Fix.** It searches the part of the hidden span that it has a use for.

**Test.** `TestFullNodeLooksBeyondANeighbourThatHidesWhatItWouldKeep`.

**Cost.** Up to 1% of its radio. It does not look there for what is older than the middle of what it keeps.
