# A read that failed at a start cost a full node its standing orders

**Found by** a model tester.

**How it showed.** The sector with ten notices gave EIO during one start of a 36 MB shelter. After more traffic it listed none of them, and reported no damage.

**Cause.** A checkpoint has only the places of the orders. One that could not be read was dropped from the list without a word, and thinning then took it for any SOS.

**Fix.** Such a checkpoint is not used. The replay reads the order, or notes its loss, so that it comes back as any damaged message does.

**Test.** `TestOrderThatCannotBeReadAtAStartStaysAnOrder`.

**Cost.** That start replays the whole log.
