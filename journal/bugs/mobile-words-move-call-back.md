# Words from a restored phone moved its call back

**Found by** a model tester, with an app and a desk as real processes.

**How it shows.** She moves, and gives 5 people for 2. The phone is restored from before that, and she sends only words before it has caught up. Every node goes back to the first position and count, until she gives them again.
[The page](page-words-move-call-back.md) does the same if the lost update was not that browser's.

**Cause.** An update repeats the details that its node has, for phones that keep nothing else of the call. Readers cannot tell a repeat from news, and the phone cannot tell that it was restored.

**Two attempts failed**, both in the reader, on real processes. Each kept the new position in 2 runs of 2, and neither the count, which has no time.

| rule | what it broke, with no fault |
| --- | --- |
| Ignore a position whose `at_s` is older than the call's | After a fast clock was put right, her next position was ignored. So was a return to an earlier fix. |
| Ignore a position that she has given before with the same `at_s` | She moves the pin, and then goes back to the phone's fix. That was ignored. |

**Left to try.** A new key that says which details are repeats, and of which update. Lists, thinning and the export would all have to heed it. An app that gives the position and the count in every update is not affected.

**Fixed** by [the new model of calls](../design/calls.md). The test is `TestWordsFromARestoredPhoneDoNotMoveItsCallBack`.
