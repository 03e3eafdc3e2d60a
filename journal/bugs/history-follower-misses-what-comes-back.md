# A follower of history does not get what is fetched again (open)

**Found by** a model tester, with a checker of clients' records, on a disk that was full for 6 s.

**Symptom.** `history --follow` and the inbox were told `given_up`, and never got 33 messages that then came back. One who reads a cursor again finds the same message there with another `late` and `arrived`. That checker fails for both.

**Cause.** They [go back to their old places](follower-misses-what-comes-back.md), whose times of arrival went with their file.

**No fix was tried.** At the end of history, a follower that had them before would get them twice.

**Test.** `TestKnownBugFollowerOfHistoryMissesWhatIsFetchedAgain`.
