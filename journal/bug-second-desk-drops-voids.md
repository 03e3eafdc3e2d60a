# A second desk's close undoes the first one's `voids` (open)

**Found by** a model tester. One desk closes a call and [names a fast script's claim](bug-script-claim-after-fast-clock.md). Another, which is cut off and lacks that claim, closes it too. When the call reopens, the claim counts again, for up to an hour. `a28b1ab` does so too.

**Cause.** Only the latest close is asked.

**Left to try.** Ask every trusted close. It was found too late for a fix to be tested.

**Test.** `TestAClaimThatOneCloseNamesStaysVoidAfterAnotherDesksClose` is expected to fail.
