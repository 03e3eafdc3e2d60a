# A follower of history does not get what is fetched again (open)

**Found by** a model tester, with a checker of clients' records, on a disk that was full for 6 s.

**Symptom.** `history --follow` and the inbox were told `given_up`, and never got 33 messages that then came back. One who reads a cursor again finds the same message there with another `late` and `arrived`. That checker fails for both.

**Cause.** They [go back to their old places](follower-misses-what-comes-back.md), whose times of arrival went with their file.

**Fix, for the inbox.** The store remembers the latest 65,536 numbers that a batch has counted as given up. Those that come back are handed over first in a later batch, and stay at their old places in history.
It remembers them only in memory. On the disk, a crash or an old copy could hand one over twice. A batch that is lost on its way does not show them in its gap.

**What failed.** At first they were handed over even if the batch that counted them had been lost. In the model's seed 68001796 the application then found one in its gap, and got it again. Now they wait until the next batch's mark shows that receipt, so on a quiet mesh the last batch's wait for one more message.

The store's model now accepts such a message at the front of a batch: only if the application was told that it had gone, it has been fetched again, and the application has never had it.

**Test.** `TestInboxThatWasToldGivenUpGetsWhatIsFetchedAgain`. Before, the application got 2,406 of 3,980 messages.

## Left: followers of history

Two followers can show the same cursor, of which one had the message and one was told `given_up`. These were worked through, and not built:

| option | why not |
| --- | --- |
| Put it at the end of history | Each follower that kept up gets it twice, after every full disk. |
| Do so only if some reader was told | The index of calls reads each stretch that loses a message, so one always was. |
| Make followers start over | The same repeats, of all of history, and `Follow` does not look for that. |

A cursor that carried the first place at which its reader was told would mend it, and changes the API.

**Test.** `TestKnownBugFollowerOfHistoryMissesWhatIsFetchedAgain`.
