# A test of the feed failed by chance on a fast disk

**Found by** the store's owner, a model: `TestFeedSaysWhenAFullDiskHasGivenUpCalls` failed 7 runs of 20 in memory, and none of 10 on a disk.

**Cause.** The node knows to the second how far back it has everything. When the whole flood came within one, the call that the test made next was of that second too, and was rightly marked `partial`.

**Fix.** The test makes its new call two seconds after the flood. Its check is the same. It then passed 30 runs in memory, but on a machine so busy that 12 runs without it passed too. **Cost.** Those two seconds.
