# Signing off and on out of reach dropped a job in silence

**Found by** a model tester, in a browser.

**Cause.** The signing off stayed in the outbox, and the node gave up the jobs when it came.

**Fix.** Signing on under the same name takes it out. If the node had saved it all the same, or the name is another, an alert names each job that was given up.

**Tests.** `TestSigningOffAndOnOutOfReachKeepsTheJob` and `TestACrewThatSignsOnAgainIsToldOfAJobThatItsSigningOffGaveUp`, which failed without it. **Cost.** None.
