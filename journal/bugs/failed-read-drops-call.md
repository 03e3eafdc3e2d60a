# A failed read took a call off the list

**Found by** the model that was mending the index, by reading.

**How it showed.** A call whose body could not be read for a moment left the list until the index was next built.

**Cause.** An error from history was taken for a message that had been given up.

**Fix.** The read fails, and the next builds the index again.

**Test.** `TestAFailedReadLosesNoCall`.

**Cost.** History is read again after such an error.
