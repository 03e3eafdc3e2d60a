# A waiting "I am safe" that her later SOS overtook listed her as safe

**Found by** a model tester (`waiting_check_in_overtaken`).

**Cause.** The outbox lets an SOS pass a check-in, and the node dates each when it saves it.

**Fix.** Once such a check-in is saved, the page sends her open call a plea with no words. Every release reads that rightly.

**Not taken.** To hold the SOS back, or to drop the check-in, which may be of a relative.

**Test.** `TestACheckInThatHerLaterSOSOvertakesDoesNotListHerAsSafe`, which failed without it. **Cost.** One message, and an alert at the desk.
