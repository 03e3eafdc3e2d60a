# A caller's update waited for the index

**Found by** a model tester, with `update_waits_for_the_index`. It took 15 s behind 600,000 calls.

**Cause and fix.** After a second, the writer now searches history itself, which files nothing. After three, an update or a `continues` goes with what was found, and with the first message, fetched by its id, so ownership is still checked. A cancel waits for the whole search, since one that missed an update would end nothing.

**Test.** `TestAPleaDoesNotWaitForTheIndex`. **Cost.** An update that goes early may show rival details. A retry whose first try was not reached gets another id, though readers count the two once.
