# A spare's backup took away what the desk had saved after its own

A tester, which was a model, found it at `8177236a` with the script `restore_drops_folders_calls`. All 40 calls and 20 status went.

**Cause.** The same as in [the ignored log](restore-ignores-longer-log.md).

**Fix.** See there.

**Test.** `TestRestoresInAnyOrderKeepAllThatEitherSideHeld`, which failed without the fix. The script now passes.
