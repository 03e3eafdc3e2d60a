# A token that was made on a full disk was never saved

**Found by** a model tester, as a lead.

**Cause.** It was written once. So nobody could read it from its file, and the next start made another, which voided the sheets.

**Fix.** Each look at the files tries again, while that token has none.

**Test.** `TestATokenThatCouldNotBeSavedIsSavedLater`, which failed without it. **Cost.** None.
