# A disk that was full for two seconds cost most of the next minute's calls

**Found by** a model tester (`brief_full_disk_drops_calls`). A desk lost about 6,000 of 8,000, and said that it was current.

**Cause.** One refused write made the folder's size its limit for 60 rounds of upkeep, which are minutes on a resting node. The limit also followed free room at once, down to 32 MB.

**Fix.** `pinch.go`. The limit falls only after four seconds of a full disk, and then only as far as writing needs. Room for other programs is given after a minute. A quota ends as soon as the disk shows more room. All of that counts seconds.

**Test.** `TestDiskThatIsFullForAMomentCostsNoMessage`, `TestLimitIsBackAsSoonAsTheDiskHasRoom`.

**What failed.** A quota that lapsed after three seconds had a real one drop writes again and again. Eight seconds of patience kept others' messages out for longer than the tests allow.

**Cost.** On a disk that stays full, others' messages are stored four seconds later.

What a disk that stays full has cost [is fetched again](full-disk-cost-not-fetched.md).
