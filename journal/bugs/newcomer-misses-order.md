# A newcomer with room missed an order that a forgetful phone showed

**Found by** a model tester.

**Cause.** Orders are named only to phones that are short of room, and no search saw the forgotten span.

**Fix.** As for [own messages](origin-hides-own.md).

**Test.** `TestForgetfulNodeOffersWhatItStillHolds`, and the script of the find.

**Cost.** As there.
