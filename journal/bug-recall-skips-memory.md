# A recall leaves out what a relay holds only in memory (open)

**Found by** a model tester, as a lead. Shown on the test rig only.

**Cause.** [A recall](bug-fast-clock-hides-present.md) reads the relay's log. A message that its disk has refused, or that it has only carried for another phone, is not there.
So a phone that has forgotten the message's time, and missed it live, does not get it from that relay until the disk takes it. That needs a wrong clock too, or it would be too old to keep.

**Left to try.** List those in memory after the end of the log. They have no place in its order, so each recall would list them all again. Not attempted.

**Test.** `TestRecallListsWhatARelayHoldsOnlyInMemory` is expected to fail.
