# Reads that failed for over 5 s counted as damage

**Found by** the model that made [the first fix](brief-read-error.md).

**How it showed.** With 20 s of EIO on a boat's log, history, the inbox and the feed each answered 200 with nothing. The town that met it said that it was current, with none of 3,000 SOS.

**Cause.** A reader had no way to say "not now", so after 5 s under the lock it took zeros for a hole.

**Fix.** A reader stops at a hole that overlaps a failed read, and `Try` reports it. The library waits beside the lock until that is 5 s old, and then fails with `ErrUnreadable`; `Follow` and `Take` go on waiting.
A message that was asked for waits, and after 5 s the neighbour is told that the node has no body, and counts it as unavailable. One place is tried again each second, and after 60 failures it is written off as before.
The index and the memory cannot say "not now". So a rebuild and the memory's files wait for the whole minute: before, 5 s of failure emptied a full folder's memory for good.

**Tests.** `TestReadsThatFailForLongAreNoDamage`, `TestNoReaderPassesOverAFailedRead`, `TestDeadSectorsHoldReadersUpOnlyOnce`, `TestInboxWaitsForWhatItCannotRead`,
`TestMessageThatCannotBeReadIsKeptButNotOffered`, `TestArrivalsGoOnFromWhatTheyCouldNotRead` and `TestFailureOfEveryReadCostsOnlyTime`.

**What went wrong on the way.** [Several callers took "not now" for "absent"](unread-taken-for-absent.md).

**Not taken.** A short batch up to the failure: programs take a short batch for the last.

**Cost.** A dead sector holds up the readers that need it, and so the page, for a minute where it was 5 s. A node whose memory could not be read [waited a minute under its lock](memory-read-holds-lock.md).

## Followers got the messages again after a minute

**Cause.** The whole log was written off, and each message came back at the end of history.

**Fix.** While neither end of the log can be read, the minute does not run, for readers or for thinning. A copy that was fetched again could not be read either.
Where the page cache answers for a disk that is gone, its writes fail too, so the note of the loss is rolled back.

**Test.** `TestDiskThatCannotBeReadForMinutesRepeatsNothing`. On a real node with 90 s of EIO on every read, a follower got only the 170 new messages.
`TestMessagesComeBackAfterALongFailureOfReads` now leaves the log's header readable, so that its stretch is still written off.

**Cost.** History and an inbox that is behind stay `unreadable` for as long as the whole disk is.

**Why a stretch that is written off must repeat.** Two readers can show the same cursor, of which one passed the stretch before the loss and one after it. The second needs the message at the end, and a cursor does not say which it is.
To show it at its old place instead, unless a reader has crossed that, was worked through and not built. A reader that crosses is what writes most stretches off, and a skipped batch could lose its messages.

**Left.** A failure of part of the log for over a minute, or of over 5 s during a start, still counts as damage (`TestKnownBugFollowerGetsAStretchAgainThatWasUnreadableForMinutes`, `TestKnownBugReadsThatFailDuringAStartAreDamage`). Those messages come back when they can be read.
A start cannot index what it cannot read, and to wait a minute for each dead sector would keep an SOS out at every start.

**An attempt at the start.** The log was given the minute that the memory's files have. A failure of 10 s was then no damage. But a start with one dead sector took 63 s, in which no SOS can be sent, and a failure of over a minute was damage as before. It was not kept.

## A disk that answered no read during a start

**Fix.** The running node's rule now holds for a start too: while neither copy of the head can be read, its 5 s do not run, for up to a minute in all. A dead sector costs a start no more than before.

**Test.** `TestDiskThatStopsAnsweringDuringAStartIsNoDamage`. Before, 30 s of failure from the first read of any file of keys had left history empty.

**Left.** If the cache answers for the head while the disk is gone, the start still gives up after 5 s.

## No fix is possible for one sector

Take two disks, of which one has a sector that is dead, and the other one that fails for a while. They answer alike until the second recovers.
On the first the node must in the end let its inbox and its readers pass, and fetch the messages again while neighbours still have them. So it does the same on a second that recovers later than that.
Any bound only chooses which failures count as damage. A start's is short because an SOS waits for it, and gets its number from the log that cannot be read.

A reader that has passed the hole then needs those messages at the end of history, and has the same cursor as one that had read them. So one of the two gets a repeat, or the other a loss.
The node chooses the repeat, which has its first id. The inbox never repeats, since the node knows what it has handed over.
Only where no reader has passed could a message go back to its old place. That needs a record that stands in for another segment's, and was not built.

**An attempt at the old place.** A record that read well again was put back in the ledger under its own number, unless a reader had crossed it since the write-off. On the bare store the known bug's follower then got no repeat, where it had got 18. After one read of history between the two, it got all 18 again.
It was not kept, since it cures the test and hardly a real node. By its code, the index of calls reads a stretch again as soon as that loses a message, and so crosses it, and a neighbour's copy comes back at the end before the sector does. A start cannot use it either, since it does not know who crossed the hole in an earlier run.
The pieces in which a full disk's losses come back do not help: they are for messages that the ledger still has, whose readers were told that they were given up.
