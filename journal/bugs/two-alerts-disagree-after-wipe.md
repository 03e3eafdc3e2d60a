# Two alerts disagreed after a wipe

**Symptom.** The page of a caller who had checked in as safe said both that her SOS was open and that it was gone.

**Cause.** The first alert says that she has both a call and a check-in, and was taken down only with the check-in.

**Fix.** It also goes when she no longer has a call, for whatever reason.

**Test.** `TestAnAlertOfHerOpenSOSGoesWithAWipe`.
