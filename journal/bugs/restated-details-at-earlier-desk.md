# An earlier release's desk did not show "for someone else" on a continued call

**Found by** a model, from reading.

**Cause and fix.** It reads that, and the place that she left, only in a first message, and under a retry key they follow in an update. That update's text now ends by saying them in words, which this release cuts off.

**Test.** `TestARestatementSaysInWordsWhatEarlierReleasesReadOnlyInACall`. **Cost.** Up to 90 bytes, in English.
