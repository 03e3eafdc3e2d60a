# Two phones became each other's parent after five changes of label

**Found by** `TestNoLoopAndOneTreeWhateverThePeriods` on other draws: once in about 25,000. `d15e774e` does it too.

**Cause.** A phone goes back to a label that it has left only on a newer heartbeat, and remembered four. One that lost its parent passed through five more in 90 ms. It then took its first label again from a neighbour's older heartbeat, while its own newer one was still on its way to that neighbour.

**Fix.** It remembers eight. That makes the loop rarer, and does not rule it out: nine changes within one link's delay would still do it. The next heartbeat should end such a loop, which was not tested.

**Test.** `TestPhoneDoesNotGoBackToAnOldHeartbeatAfterManyLabels`.
