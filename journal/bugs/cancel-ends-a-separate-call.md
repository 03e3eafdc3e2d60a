# A cancel of practice ended a real call

**Found by** a model tester, with `cancel_ends_separate_call`. It was never released.

**Cause.** Her end of a call also goes to a lost one that it continues. That held even where the new call was practice and the lost one real, or a desk had split the two.

**Fix.** It goes to neither. **Test.** `TestHerCancelLeavesALostCallThatIsAnotherEmergency`, which failed before.

**Cost.** A lost practice call stays open if it has not come back by her cancel, since the node cannot tell that it was practice. A split that has not reached her node cannot stop the cancel.
