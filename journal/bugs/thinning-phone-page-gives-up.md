# A slow phone's page said "Not connected" while it thinned

**Found by** `TestFullPhoneListsWhatItKeepsAndSaysHowFarBack`, under the race detector with twelve browser tests on four busy cores. The page got no answer for a minute.

**Cause.** After each thinning the index looked for up to 2,000 calls, each with a search of the log of its own, before it answered a poll. That was nine tenths of the polls' time in a profile.
The page gives a poll 8 s and then asks again, so on a slow enough machine no answer ever counts. The failing run itself was not profiled.

**Fix.** Calls that lie close together in history are looked for in one read. More patience in the page was rejected, since it would also notice a dead connection later.

**Test.** `TestLookingForWhatWasGivenUpReadsNeighboursTogether` counts the reads. **Cost.** None.
