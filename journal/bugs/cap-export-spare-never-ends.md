# A spare desk's exported Cancel did not end the desk's Update

**Found by** a model tester.

**How it showed.** It had the very same identifier, so dispatch kept the call open.

**Cause.** A version was named by the last message to arrive, and a catch-up arrives backwards.

**Fix.** It is named by the latest message by its sender's clock and by how many there are, and refers to every such pair that a desk may have had.

**Test.** `TestAVersionEndsWhateverAnyDeskExportedBefore`. One sender's fast clock still dates all later versions, since no other time is the same at every desk: `TestOneFastClockDoesNotDateLaterVersions` is expected to fail.

**Cost.** References grow with the square of a call's messages, up to the same limit of 1,000.
