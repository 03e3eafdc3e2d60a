# Locate me erased the address that she had typed

**Found by** a model tester (`locate_wipes_address`).

**Cause.** A fix replaced the whole field, unless its words had gone out during the search.

**Fix.** Words that have not been sent stay beside a fix, or a tap on the map. Those that were sent before may be of a place that she has left, and still go.

**Test.** `TestLocateMeKeepsAnAddressThatHasNotBeenSent`, which failed without it. **Cost.** None.
