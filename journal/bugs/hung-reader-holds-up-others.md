# A reader that hung on history held up all others

**Found by** a model's review of the move to SQLite, and then shown by a test.

**Cause.** A save waits for the readers that began before it, and the next save waits for that one while it holds the index. A caller's update had its own way round that, but her page had none.

**Fix.** Readers are waited for only while one of them reads the file every 2 s. One that reads it after that is begun again.

**Test.** `TestAReaderThatHangsOnHistoryHoldsUpNoOther`. The other reader waited the whole minute before.

**On the way.** The list of `mobile` would have repeated calls when it was begun again. That was found by reading, and its fix has no test.

**What is left.** A read that hangs while the index takes in new messages still holds up all lists, though no SOS or plea.
