# The list of an old resume took all of a lowered limit

**Found by** a model tester. With 150,000 ids and 6 MB, the node gave up all 8,000 SOS, kept no new one, and stayed over its limit.

**Cause.** A list stays until the next resume, and was held to its quarter of the limit only when it came.

**Fix.** A folder that is short of room lets go of a list that takes over a third of its limit, and shuts the inbox in the same group. The application then resumes with what fits.

**What went wrong on the way.** Each rebuild of the index put the old list in before it met the clear, so the file never shrank, and it was rebuilt 28 times while history went. A rebuild now skips what it knows to be cleared.

**Wrong guess.** Dropping the ids of messages that are given up is not enough, since a listed message may never arrive.

**Test.** `TestListOfIDsThatOutgrowsALoweredLimitMakesWay`. **Cost.** One more resume, also if the limit falls only for a while.
