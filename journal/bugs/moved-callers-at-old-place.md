# Past its memory, the list showed callers at an old place

**Found by** a model tester.

**How it showed.** After a restart with 9,000 calls and `--calls-memory 4MB`, 3,151 of 6,483 listed calls were at their old position, and 541 open ones were closed. None was marked.

**Cause.** The index reads the newest first, and its trim dropped replies that were waiting for their call. The call was read later, without them.

**Fix.** A call is trimmed with all of its messages, whose places in history go on a shelf at 16 bytes each (`internal/calls/shelf.go`). The next message about it, in either
direction of reading, brings them back. The shelf has an eighth of the memory, about a million messages by default. A call that may have lost messages off its far end is `partial`.

**Tried first.** Two designs were dropped on paper. A Bloom filter of calls that had lost a reply would only mark them, so thousands of cancelled calls would still be listed as open.
Reading forwards after the first trim would not help a catch-up, which itself arrives backwards.

**Test.** `TestPastItsMemoryTheIndexShowsCallsWholeOrMarked`, `TestATrimmedCallComesBackWholeWithItsNews`, and `TestEveryReaderShowsEachCallAndNoticeRightOrMarked`, which holds
the list, the feed and the export against a plain model under small memory, thinning, restarts and late arrivals.

**Cost.** Past the limit, up to an eighth of the memory holds places in place of calls. A call costs 16 bytes more, and an update 20.
