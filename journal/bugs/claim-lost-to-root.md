# A node gave its reserve away on a full disk

**Found by** a model tester. With root's logs filling ext4, 0 of 20 SOS were saved, and a start failed.

**Cause.** The limit fell, so the last segment was closed for thinning. Its zeros were let go before the next had claimed any, and the freed blocks were not the user's.

**Fix.** On a cramped disk the next segment claims its space first, and is not tried while there is none. Half of a full claim is let go, in case that gives thinning room.

**Test.** `TestClaimIsKeptWhenAnotherProgramFillsTheDisk`.

**Cost.** Such a node has 512 KiB for SOS, where it had claimed 1 MiB.

**Test today.** `TestDiskThatAnotherProgramFillsKeepsNoSOSOut`. The tests that are named above are gone.
