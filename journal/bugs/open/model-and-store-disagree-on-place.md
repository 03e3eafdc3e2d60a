# The model and the store disagree on a place

**Status.** Open: disk

**For users.** After several restores, a message that a full disk had cost can come back at an unexpected place in history. No harm is known.

**Tests.** `TestKnownBugModelAndStoreDisagreeOnThePlaceOfAMessageThatIsBack`.

**Notes.** After several restores, a message that a full disk had cost comes back at a place that the store's model takes for empty. [A pinned life](../../design/store-model.md#fresh-lives). The model is thought to be wrong, and no harm is known.
