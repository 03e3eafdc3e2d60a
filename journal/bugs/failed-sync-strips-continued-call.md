# A continued call was confirmed without its details

**Found by** a model tester, with `failed_sync_strips_continued_call`.

**Cause and fix.** A failure of its second message was dropped. The answer now says that only a part was saved, and the retry sends the rest.

**Test.** `TestARetryCompletesACallThatWasAnsweredMeanwhile`.
