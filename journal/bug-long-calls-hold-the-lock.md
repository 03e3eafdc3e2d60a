# A hung read, a rebuild or a large resume held the node's lock

**Found by** the model that mended [hung writes](bug-hung-disk.md).

## A hung read of the log

**How it showed.** With reads of its log delayed by 25 s, a node answered nothing and had no links.

**Fix.** What the kernel has not cached is read on another goroutine, and waited for 250 ms. After that it is [like a read that failed](bug-long-read-error.md), but is never written off.
The last 32 late results are kept, so a reader that comes back to a disk that is merely slow gets on.

**Wrong guess.** A wait of 1 s. Neighbours dropped the node as silent.

**Tests.** `TestHungReadOfTheLogHoldsNoCallUp`, `TestReaderThatComesBackToASlowDiskGetsAll`.

**Cost.** A hand-off for each read that is not cached, and off Linux for every read of old history. A slow read makes a neighbour search again.
