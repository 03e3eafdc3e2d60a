# A reader that hung on history held up all others

**Found by** a model's review of the move to SQLite, and then shown by a test.

**Cause.** A save waits for the readers that began before it, and the next save waits for that one while it holds the index. A caller's update had its own way round that, but her page had none.

**Fix.** Readers are waited for only while one of them reads the file every 2 s. One that reads it after that is begun again.

**Test.** `TestAReaderThatHangsOnHistoryHoldsUpNoOther`. The other reader waited the whole minute before.

**On the way.** The list of `mobile` would have repeated calls when it was begun again. That was found by reading, and its fix has no test.

**A read that hung during intake** held the index's one turn. Once a step has lasted 10 s, others now get the tables or the notices as they were before it, marked as still being read. That serves residents' and crews' pages, the map and the search of names. Test: `TestAReadThatHangsDuringIntakeHoldsUpOnlyThoseWhoNeedIt`, in which they waited the whole minute before.

**Full lists and the desk's screen** still waited. A read of a step that has lasted 10 s is now made again beside the first, up to three times, and the first answer counts: `TestOneReadThatHangsDuringIntakeHoldsUpNoFullList`. That helps where one request hangs, as on a network's disk. The desk's screen goes on without the notices while their intake hangs, and says that it is reading. The earlier test checks that too, and now has every read hang, since a second try would get round one. Both failed with the fixes taken out.

**Cost.** A goroutine and a timer for each read during a step. It was not timed.

**No fix** is possible where every read of a message hangs. It may be a new call, or the end of any, so an answer that promises all of history must wait or be wrong. The feed and the API's full lists wait, and can be cancelled. So do all readers while a change of trust is worked in, since the earlier answer would go by a key that has been removed.
