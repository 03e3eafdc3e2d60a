# Restores miscount what was given up

**Status.** Open: disk

**For users.** After restores onto a full folder, `given_up` can be off by one or two.

**Tests.** `TestKnownBugBatchCountsOneTooManyAsGivenUpAfterRestoresAndDamage`, `TestKnownBugModelAndStoreDisagreeOnAMessageGivenUpTwice`.

**Notes.** [Pinned lives](../../design/store-model.md#lives-after-the-release). In the second the model is thought to be wrong.
