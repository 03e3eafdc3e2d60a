# A resume during failed reads blamed the limit

**Found by** a model tester, as a lead.

**Cause.** Thinning had failed, and the refusal said that the list was too long for the folder.

**Fix.** It says that room cannot be made for now, and why. It is still `ErrDiskFull`, on which readers go on with a shorter list.

**Test.** `TestResumeDuringFailedReadsGivesTheCause`.

**Cost.** None.

**Test today.** None was found that sets this bug off. The tests that are named above are gone.
