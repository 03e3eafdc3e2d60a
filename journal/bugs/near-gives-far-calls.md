# A district was given calls from outside it

**Found by** a model tester.

**How it showed.** A call that had always been 30 km away came at its first update, unmarked.

**Cause.** Any change to an earlier call was given, whatever the filter.

**Fix.** It is given only if one of its positions was within the circle, or some are not known.

**Test.** `TestAFollowerIsGivenWhatItMayHoldAndNothingFromElsewhere`.

**Cost.** None.

**Test today.** `TestAFollowerIsGivenWhatItsFilterCouldHavePickedAndTheIDsOfTheRest`. The tests that are named above are gone.
