# Calls that a replacement had fetched were not its own after a restore

A tester, which was a model, found it at `8177236a` with the script `restore_disowns_own_calls`. The shelter gave them up once it was full.

**Cause.** They were stored while the folder had another key, and `adopt` went by that flag.

**Fix.** It also goes by the key that the folder has now.

**Test.** `TestMessagesUnderTheRestoredKeyAreNeverGivenUp`, which failed without the fix. The script now passes.
