# A triage overrode a life in a message that had not come

**Found by** a model tester, with `triage_hides_unread_life`.

**Cause and fix.** A restated danger passed for the first message's, which any desk has read. The triage must now have read the restatement.

**Test.** `TestATriageOfHalfACallOverridesNoLifeInItsOtherHalf`.
