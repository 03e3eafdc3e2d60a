# One slow clock hid the newest SOS from the latest

**Found by** a model tester (`latest_hides_newest_sos`).

**Cause.** A catch-up was compared only with the last live message, whose time was believed however early.

**Fix.** A live message counts as no older than the one before it.

**Test.** `TestOneSlowClockHidesNoOtherSendersLatest`.

**Cost.** None.
