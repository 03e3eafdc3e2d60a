# A second desk's close undid the first one's `voids`

**Found by** a model tester. One desk closes a call and [names a fast script's claim](script-claim-after-fast-clock.md). Another, which is cut off and lacks that claim, closes it too. When the call reopens, the claim counts again, for up to an hour. `a28b1ab` does so too.

**Cause.** Only the latest close was asked.

**Fix.** A claim that any trusted key has named stays void.

**Test.** `TestAClaimThatOneCloseNamesStaysVoidAfterAnotherDesksClose`. **Cost.** None.

**Test today.** `TestASecondDesksCloseRevivesNoClaimThatTheFirstEnded`. It was not seen to fail: there are no `voids` to lose, since a close is ordered after each claim that it saw. The tests that are named above are gone.
