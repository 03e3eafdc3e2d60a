# A follower misses what is fetched again

**Status.** Open: lost

**For users.** What a full disk has cost is fetched again, but a program that follows history, and was told `given_up`, does not get it. Nor does the inbox, if the node has restarted since it was told. Read history again.

**Tests.** `TestKnownBugFollowerOfHistoryMissesWhatIsFetchedAgain`.

**Notes.** What a full disk has cost is fetched again, but a follower of history that was told `given_up` does not get it. Nor does the inbox after a restart. [Fixed for the inbox within one run](../history-follower-misses-what-comes-back.md). A cursor would have to say what its reader was told.
