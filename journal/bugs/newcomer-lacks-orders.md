# A small newcomer lacked standing orders, and said that it was up to date

**Found by** a model tester: a folder of 3 MB joined a mesh with 12,000 calls and ten orders, and lacked 3 to 10 of those after 45 s.

**Cause.** The newcomer fetched faster than its disk synced, so the orders waited in memory, and 2,048 later calls pushed them out. The node meant to fetch such an order again once the disk had caught up. But it asked while it still remembered the order as relayed, and so dropped its own request. The next search found the key, had no room for so old a message, and noted it as missed.

The fault needs a disk that is slow beside the processor. It did not show in 24 runs on busy cores. With each sync delayed by 70 or 130 ms, it showed in 5 runs of 10, and in none of 10 after the fix. The existing test had the store note the key first, which hid it.

**Fix.** The memory is let go before the orders are asked for.

**Test.** `TestOrderThatANewcomersDiskNeverSawIsFetchedAgain`.
