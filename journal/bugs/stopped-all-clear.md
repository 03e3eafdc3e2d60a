# A stopped "the danger has passed" went with the next SOS

**Found by** a model tester, with `stopped_all_clear_goes_with_sos`. "He stopped breathing" took LIFE off the call.

**Cause.** The button cleared a hidden field, and every later letter copied that field. **Fix.** Only one letter carries the change, and stopping it sets the field again.

**Test.** `TestAStoppedAllClearGoesWithNoOtherNews`. **Cost.** None.
