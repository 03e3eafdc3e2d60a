# An update of a Cancel's topic was confirmed, and shown nowhere

**Found by** a model tester, by reading.

**Cause.** A cancellation is listed only while it is withdrawn, and an update undoes that.

**Fix.** The update is refused, and the desk is told to send a new notice.

**Test.** `TestACancellationCannotBeUpdatedIntoAnOrderThatNobodySees`.

**Cost.** None.
