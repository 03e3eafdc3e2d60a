# Under steady traffic a restarted forgetful phone never became current

**Found by** a model tester, on real processes with four links, a round trip of 0.1 s and 200 KB a second. It was a regression of [waiting for a dig](current-while-digging.md). Every message came, but the phone said `catching_up` for as long as the traffic lasted.

**Cause.** A dig ended only at the moving end of the neighbour's log. The phone read 512 KiB a second over all its links, and each log grew by the whole traffic. I had compared that pace with the traffic of one link only.
Before anything waited for a dig, the same fault kept its finds from being fetched.

**Fix.** A dig ends at the place that the link's recalls had reached when it began, since they cover what comes later.

**Test.** `TestDigEndsThoughTheNeighboursLogGrowsFasterThanItIsRead`.

**Cost.** None. A phone that has forgotten no keys makes no recall, so it still digs to the moving end, and nothing waits for that.
