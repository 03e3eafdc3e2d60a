# Reads that failed for over 5 s counted as damage

**Found by** the model that made [the first fix](bug-brief-read-error.md).

**How it showed.** With 20 s of EIO on a boat's log, history, the inbox and the feed each answered 200 with nothing. The town that met it said that it was current, with none of 3,000 SOS.

**Cause.** A reader had no way to say "not now", so after 5 s under the lock it took zeros for a hole.

**Fix.** A reader stops at a hole that overlaps a failed read, and `Try` reports it. The library waits beside the lock until that is 5 s old, and then fails with `ErrUnreadable`; `Follow` and `Take` go on waiting.
A message that was asked for waits, and after 5 s the neighbour is told that the node has no body, and counts it as unavailable. One place is tried again each second, and after 60 failures it is written off as before.
The index and the memory cannot say "not now". So a rebuild and the memory's files wait for the whole minute: before, 5 s of failure emptied a full folder's memory for good.

**Tests.** `TestReadsThatFailForLongAreNoDamage`, `TestNoReaderPassesOverAFailedRead`, `TestDeadSectorsHoldReadersUpOnlyOnce`, `TestInboxWaitsForWhatItCannotRead`,
`TestMessageThatCannotBeReadIsKeptButNotOffered`, `TestArrivalsGoOnFromWhatTheyCouldNotRead` and `TestFailureOfEveryReadCostsOnlyTime`.

**What went wrong on the way.** [Several callers took "not now" for "absent"](bug-unread-taken-for-absent.md).

**Not taken.** Never writing off while the whole disk fails: the page cache answers for a disk that is gone, so no read tells that from a dead sector.
A short batch up to the failure: programs take a short batch for the last.

**Cost.** A dead sector holds up the readers that need it, and so the page, for a minute where it was 5 s. A node whose index or memory cannot be read waits up to a minute under its lock.

**Left.** A failure of over a minute, or of over 5 s during a start, still counts as damage (`TestKnownBugReadsThatFailDuringAStartAreDamage`). Those messages come back when they can be read.
A start cannot index what it cannot read, and to wait a minute for each dead sector would keep an SOS out at every start.
