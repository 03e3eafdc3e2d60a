# A failing read of the memory held the node's lock for a minute

**Found by** a model tester, in [the fix for long read errors](long-read-error.md), which had raised the wait from 5 s.

**How it showed.** Each message on a full node reads a page of every run. With EIO on the `gone` files an SOS got no answer in 60 s.

**Cause.** A page could only be waited for or written off, and nothing can rebuild the memory.

**Fix.** After 5 s the page is *unread*: it is taken for empty, not read again under the lock, and tried in the background once a second. Whatever would make such a guess last is refused:
a neighbour's message (the node relays it from memory, as on a full disk), a missed key, a resume, a round of thinning. A send goes on, since the memory has no own message.
A section with such a page is left out of the set that neighbours search, so that sums and keys agree. After a minute the run is written off as before. A start and a rebuild still wait.
The 5 s now count the time that the reads take, so a sector that is slow to fail is not tried fifty times.

**Tests.** `TestFailedReadsOfTheMemoryKeepNoSOSOutAndLoseNothing`, `TestDeadRunOfTheMemoryIsWrittenOffWithoutHoldingTheNodeUp`, `TestThinningGuessesNothingAboutTheMemory`.
`TestFailureOfEveryReadCostsOnlyTime` now offers a refused message again, as a node does.

**Measured.** A real node of 4 MB, with 40 s of EIO on its `gone` files, and 90 s on every read: the slowest SOS took 5.1 s, and each of about 4,100 messages was handed over once, with no resume. One run each.

**Not taken.** To drop the run after 5 s, as at first: a disk that resets then empties the memory for good.

**Cost.** A message whose look-up needs the page reaches this node's history up to a minute late. Meanwhile a neighbour's search does not find the keys of that section.

**Test today.** `TestFailedReadsOfTheLedgerKeepNoSOSOutAndLoseNothing`. The tests that are named above are gone.
