# A read of the memory that hangs in a merge stops all thinning (gone with its design)

**Found by** a model, by reading. On the fake disk the folder then fills, and others' messages are refused until the read ends.

**Cause.** There is one chore at a time, and a merge waits for its reads with no limit.

**Test.** `TestKnownBugHungReadOfTheMemoryHoldsThinningUp`, which holds the merge back.

**Not built.** A time limit on the merge would gain little by itself. Each new message is looked up in a random page of every run, so one soon meets the same page, and [that read holds the whole node](long-calls-hold-the-lock.md).

**Test today.** `TestHungMergeStopsNoDeletion`. The tests that are named above are gone.
