# New SOS waited behind keys that nobody had

**Found by** a model tester. With 36,000 unavailable keys, 558 of a boat's 1,500 older SOS had not come after 104 s.

**Cause.** Missed keys were one range a link, asked for from the newest, at 1% of the radio.

**Fix.** Keys that are noted after a pause go first, as a range of their own.

**Test.** `TestNewlyMissedKeysAreAskedForAheadOfHopelessOnes`.

**Cost.** None. Hopeless keys whose times lie among the new ones are still asked for with them.

**Test today.** `TestNewlyMissedMessagesDoNotWaitForHopelessOnes`. The tests that are named above are gone.
