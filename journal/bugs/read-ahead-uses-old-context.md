# `ReadWholeCalls` failed with an earlier call's context

**Found by** a model tester (`read_whole_calls_cancelled`).

**Cause.** It asks for the next page under the present call's context.

**Fix.** A page that failed so is asked for again.

**Test.** `TestReadingAheadGivesThePagesThatAreAskedFor`, which failed without it. **Cost.** Such a caller gains nothing from reading ahead.
