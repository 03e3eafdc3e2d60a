# The app did not tell a crew of a joined caller's plea

**Found by** a model tester (`app_misses_duplicates_plea`).

**Cause.** A helper's notification was made from the call that it had answered, and no other of its row.

**Fix.** Each other open call of the row has a notification of its own, for its caller's news.

**Test.** `TestAHelperHearsTheCallerOfAJoinedCall`, which failed without it. **Cost.** A crew that answers a joined row is told once of news that it may have read.
