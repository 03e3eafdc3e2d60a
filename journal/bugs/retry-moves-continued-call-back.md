# A retry from a backup moved a continued call back

**Found by** a model tester, with `retry_moves_continued_call_back`.

**Cause and fix.** Readers chose between two restatements by their ids. Every release takes the lower `seq`, so that now goes to the try that had more of her pleas.

**Test.** `TestARetryFromABackupDoesNotMoveAContinuedCallBack`.
