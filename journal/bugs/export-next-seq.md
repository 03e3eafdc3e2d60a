# The export's `next_seq` was too low, so a crew that was sent home counted again

**Found by** a model tester, on real nodes. `a28b1ab` has it too.

**How it showed.** A crew's phone was ten minutes fast. Dispatch closed the call with the `next_seq` of `export --from`, which was 1. When the call reopened, it had one on the way and was missing from `--untaken`, with nobody going.

**Cause.** The export folded calls under a key of zeros, so it knew neither the node's own words nor that the node was a desk.

**Fix.** It folds them with the identities in the node's status.

**Test.** `TestExportNumbersADesksNextWordAfterEveryClaim`. The tester's script fails before the fix and passes after it.

**Cost.** None. The plain export has no `next_seq`, and stays the same on every node.
