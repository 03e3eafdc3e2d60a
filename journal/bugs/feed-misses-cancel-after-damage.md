# A filtered follower never heard the cancel of a call that was fetched again

**Found by** a model tester.

**How it showed.** Dispatch kept a cancelled call open for good, with `missed: false`.

**Cause.** The call's new place was past the cursor, so it passed for one that the follower had never had, and the filter dropped it.

**Fix.** A call that came late, or lacks messages, may have been given before, so it is given whatever its state (`mayBeKnown`).

**Test.** `TestAFollowerIsGivenWhatItMayHoldAndNothingFromElsewhere`.

**Cost.** A follower of open calls is also given the ended ones of a catch-up.

**Test today.** `TestAFollowerIsGivenWhatItsFilterCouldHavePickedAndTheIDsOfTheRest`. The tests that are named above are gone.
