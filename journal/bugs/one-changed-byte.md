# One changed byte lost a message that had not left its origin

**Found by** a model tester.

**Cause.** The record was dropped, to be fetched from neighbours that never had it.

**Fix.** The checksum, run backwards, shows the byte, and the signature confirms it. The [second copy](running-copy.md) of the latest covers worse damage.

**Test.** `TestSavedMessageOutlivesAnyOneChangedByte`.

**Cost.** An old message in a thinned segment is not repaired.

**Test today.** `TestSavedMessageOutlivesAnyFaultOfOneFile`. The tests that are named above are gone.
