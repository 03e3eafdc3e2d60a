# A slow or failed read was taken for an absent message

**Found by** a model tester, in [the fix for long read errors](long-read-error.md). `Get` and `Find` used to wait, and now give nothing after 250 ms.

| how it showed | fix | test |
| --- | --- | --- |
| Thinning gave up the cancels of calls that it could not read, so they were open again. | It keeps a sequel that it cannot tell about, and a round whose search has failed is thrown away. | `TestCancelStaysWithACallThatCannotBeRead` |
| One slow read had a whole queue denied, so a catch-up stood still for a minute, or for good at a neighbour of `7fbccfa`. Its repeats got it banned as greedy. | Such messages wait, and do not count as served. A link that is told of no body, after 5 s, is closed once they can be read. | `TestMessagesThatCannotBeReadForAMomentAreSentAfterIt`, `TestNeighbourThatWasToldOfNoBodyGetsANewLink` |
| A retry was saved again with a later time, so a desk took an old update for the latest. | The retry waits, and then fails with `unreadable`. | `TestRetryThatCannotBeReadMakesNoTwin` |
| A hung read still froze a node that was near its limit. | Segments are sampled and split by reads that do not wait. Thinning waits for them only if it has nothing else to do. | `TestHungReadHoldsNoCallUpInAFullFolder` |
| History failed on a disk that was only slow, or beside a dead sector that is slow to fail. | Several reads may be late at once, a known hole in a whole segment is not read, and a call waits for up to 25 s while it gets on. | `TestReaderThatComesBackToASlowDiskGetsAll`, `TestDeadSectorsHoldReadersUpOnlyOnce` |
| Thousands of reads that each failed promptly held the lock for seconds. | Failed reads get 250 ms in a round of upkeep. | `TestManyFailedReadsHoldNoCallUp` |
| After the second of these fixes, a sector that had hung for a minute had the link closed every second. | It stays unserved while it hangs, and the link is closed only once a read has worked. | `TestMessageInASectorThatHangsStaysUnserved` |
| After the fourth, one segment that could not be sampled stopped all thinning, and SOS were refused. | Only that segment stays whole. | `TestUnreadableSegmentStopsNoThinningOfOthers` |
| Reads beside one hung sector took every place for a late read. | Two of each size may hang within 64 KiB. | `TestHungPlaceLeavesTheRestReadable` |
| A read that failed and then worked left a hole of one byte, so the message was fetched again and handed over twice. `e3c66b8` does that too. | It is not dropped, and history goes by a record's first byte. | `TestFlakyReadRepeatsNoMessage` |

**Wrong guess.** That a twin is harmless, since history never shows one. A neighbour that gets the twin first shows that.

**Cost.** One new link after reads have failed for over 5 s.

**Later.** Sound messages within 64 KiB of a sector that hung stayed unserved too, until reads went [sector by sector](../design/store-hung-disk.md#near-a-sector-that-hangs).
