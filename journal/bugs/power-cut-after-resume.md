# A power cut just after a resume repeated messages

**Found by** a model tester. About 100 of 1,000 came twice.

**Cause.** A resume leaves out ids that are given up, and the thinned file's name was not yet durable.

**Fix.** The folder is synced before the thinning counts, not before the old files go.

**Test.** `TestPowerCutJustAfterAResumeOnAThinningFolder`.

**Test today.** `TestListedMessagesWhoseDeletionAPowerCutUndoesAreNotHandedOver`. The tests that are named above are gone.
