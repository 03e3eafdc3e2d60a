# A hung read, a rebuild or a large resume held the node's lock

**Found by** the model that mended [hung writes](hung-disk.md).

## A hung read of the log

**How it showed.** With reads of its log delayed by 25 s, a node answered nothing and had no links.

**Fix.** What the kernel has not cached is read on another goroutine, and waited for 250 ms. After that it is [like a read that failed](long-read-error.md), but is never written off.
The last 32 late results are kept, so a reader that comes back to a disk that is merely slow gets on.

**Wrong guess.** A wait of 1 s. Neighbours dropped the node as silent.

**Tests.** `TestHungReadOfTheLogHoldsNoCallUp`, `TestReaderThatComesBackToASlowDiskGetsAll`.

**Cost.** A hand-off for each read that is not cached, and off Linux for every read of old history. A slow read makes a neighbour search again.

## A large resume

**Cause.** The library did a whole list under the lock. The API cut it into resumes of 131,072 ids, but each undid all of an earlier list at once, and took a page of every run for each id.
The next hand-over then passed over every excluded message in one call.

**Fix.** The store goes through a list 2,048 ids at a time, and the node lets go of its lock between them. A sync may then make half a list durable, so a resume that takes several steps first shuts the inbox.
A hand-over passes 8,192 records at a time.

**Tests.** `TestLongResumeLetsSendsIn`, `TestResumeThatIsCutOffRepeatsNothing`, `TestLongResumeAmidACatchUpCountsNothingListedAsMissed`, `TestLongRunOfExcludedMessagesIsPassedInSteps`,
`TestNodeSendsAndClosesInTheMiddleOfAResume`.

**Measured.** With 300,000 messages and 2.3 million ids on a busy machine, the slowest SOS went from 4.0 s to 0.2 s, and the node's peak memory from 306 MB to 74 MB. One run each.

**Cost.** Each id is looked up twice. After a crash in the middle, the old receipt is refused too, so the application repeats its resume.

[A failing read of the memory](memory-read-holds-lock.md) has a file of its own.

## What is left

A hung read of the index or the memory (`TestKnownBugHungReadOfTheIndexHoldsItsCallUp`), and a rebuild (`TestKnownBugRebuildReadsTheWholeLogInOneCall`).
A rebuild also waits up to a minute for a log that fails together with the index (`TestKnownBugIndexAndLogThatFailTogetherHoldACallUp`). To wait less would write the whole log off for a disk that is only resetting.
These come in the middle of a step of the protocol, which needs the answer: is this a repeat, and what is the sum of this range? So the lock cannot be let go there.

Answering from nothing meanwhile was worked through, and not built. An empty set makes every neighbour that searches it say that it is current, and a retry would be saved and handed over twice.
The protocol would need a state in which it relays from memory and puts off all searches, and the store one in which a send is logged before it is known not to be a twin.

The new store has both, and [no longer waits](../design/store-hung-disk.md).
