# A lost log did not come back once the node had started without it

A tester, which was a model, found it at `8177236a` with the script `damaged_log_not_restored`. None of its 60 calls returned.

**Cause.** The same as in [the ignored log](restore-ignores-longer-log.md).

**Fix.** See there.

**Test.** `TestARestoreBringsBackALogThatAStartFoundEmpty`, which failed without the fix. The script now passes.
