# Status counted a retried send twice on a restored disk

**Found by** a model, reading the documents, which described it.

**Cause.** The count was of keys, and a retry with a later time has a key of its own.

**Fix.** It counts the ids of history, which the index has already.

**Test.** `TestRetryOnARestoredDiskCountsOnce`. Two tests of the store used the count to see that twins are held, and now count keys.

**Cost.** None. Once both are given up, `given_up` still counts two.
