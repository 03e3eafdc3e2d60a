# A forgetful phone hid its own SOS

**Found by** a model tester. A town with no limit never got 16 of 20 SOS that its 1 MB neighbour still showed.

**Cause.** The forgotten span was cut out of answers too, though the store still holds own messages, orders and the lot there.

**Fix.** The first search of each link is answered from all that is held. Later ones are not, since a lot never matches a whole history, and each would list it again.

**Test.** `TestForgetfulNodeOffersWhatItStillHolds`.

**Cost.** 9 bytes for each message held in the span, once a link. Searches through a relay [had the same fault](own-sos-behind-two-forgetful.md).
