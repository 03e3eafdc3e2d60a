# A reader that hung on history held up all others

**Found by** a model's review of the move to SQLite, and then shown by a test.

**Cause.** A save waits for the readers that began before it, and the next save waits for that one while it holds the index. A caller's update had its own way round that, but her page had none.

**Fix.** Readers are waited for only while one of them reads the file every 2 s. One that reads it after that is begun again.

**Test.** `TestAReaderThatHangsOnHistoryHoldsUpNoOther`. The other reader waited the whole minute before.

**On the way.** The list of `mobile` would have repeated calls when it was begun again. That was found by reading, and its fix has no test.

**A read that hung during intake** held the index's one turn. Once a step has lasted 10 s, others now get the tables or the notices as they were before it, marked as still being read. That serves residents' and crews' pages, the map and the search of names. Test: `TestAReadThatHangsDuringIntakeHoldsUpOnlyThoseWhoNeedIt`, in which they waited the whole minute before.

**What is left.** An answer that promises all of history cannot be given without the message that hangs, so the feed and the API's lists wait, though they can now be cancelled. The desk's screen waits if the notices' intake hangs. A hang while a change of trust is worked in still holds up all.
