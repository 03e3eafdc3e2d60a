# Every send was refused, and status said nothing

**Found by** a model tester. 

**Cause.** Only a refusal before the sync set the flag.

**Fix.** A sync that fails for lack of room sets it, until the next.

**Test.** `TestFullDiskThatShowsAsAFailedSyncIsSaid`.
