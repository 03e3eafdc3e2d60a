# After a crash, a continued call never got its details

**Found by** a model tester, with `crash_strips_continued_call`.

**Cause and fix.** A retry sent them only if nobody had answered the call. It now sends them unless they are there, or she has ended it.

**Test.** `TestARetryCompletesACallThatWasAnsweredMeanwhile`.
