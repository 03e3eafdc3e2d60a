# A full phone gave up new SOS that arrived among older ones

**Found by** `TestFullPhoneListsWhatItKeepsAndSaysHowFarBack`, once in five runs under the race detector on four busy cores. The last call, sent after 3,000 older ones, was never listed.
Without a browser, 8 of 12 such runs received it and gave it up within seconds, while status said that the phone had every SOS of the last few minutes. It is not new in this round.

**Cause.** The call overtook the backlog, so it shared a segment with older ones. A segment is thinned as one, by the median of its times, and `SOSKeptSince` comes from medians too.
The origin and phones with room keep the call.

**Fix.** A message that is newer than the middle of the whole segments stays, unless its clock was ahead on arrival, until the lot is one in 256.

**Cost.** Such messages take room from the lot. One that is only a little newer than its segment can still go, and so can those that are most of a segment, so `SOSKeptSince` remains approximate.
The simulator's disk has no such rule.

**Test.** `TestFullPhoneKeepsNewSOSThatArriveAmongOlderOnes` and `TestLiveCallAmongOldBacklogIsNotThinnedWithIt`. The first went on failing by a message or two, since it read history before the last were synced.
While the bug was open, the page's test waited for the backlog before its last call. That wait is out again, and the 12 runs without a browser all pass.
