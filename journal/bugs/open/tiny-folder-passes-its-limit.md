# A tiny folder passes its limit

**Status.** Open: disk

**For users.** A folder of 100 KB can pass its `--max-bytes` for a moment, by up to 7 KB. Leave some room.

**Tests.** `TestKnownBugTinyFolderPassesItsLimitAtAStartAfterFailedSeals`, `TestKnownBugTinyFolderPassesItsLimitInABurstOfOwnSends`, and in blocks `TestKnownBugTinyFolderTakesOneBlockTooMany`.

**Notes.** A folder of 100 KB can pass its limit for a moment, by up to 7 KB: at a start after its seals have failed, or in a burst of own sends. [Pinned lives of the model](../../design/store-model.md#lives-after-the-release), which direct trials did not match. Not traced.
