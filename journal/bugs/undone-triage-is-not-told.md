# A crew was told that a danger was lower, and not that this was undone

**Found by** a model tester (`undone_triage_is_not_told`).

**Cause.** Only a desk's word on the danger was compared with what the crew had seen.

**Fix.** So is the danger that is left once that word has gone.

**Test.** `TestACrewHearsThatALoweredDangerIsUndone`, which failed without it. **Cost.** None.
