# "I am safe" stood during her SOS once her node's clock had gone back

**Found by** a model tester (`safe_stands_after_clock_goes_back`).

**Cause.** Only their dates said which came later.

**Fix.** A plea also counts as later if both were heard live, in that order.

**Left.** A node that gets them in a catch-up has only the dates. Their bytes are then those of a call that was followed by a check-in.

**Test.** `TestACallThatIsHeardAfterHerCheckInHidesItWhateverHerClockSays`, which failed without it. **Cost.** A check-in that overtakes her earlier SOS in the mesh is hidden there while that call is open.
