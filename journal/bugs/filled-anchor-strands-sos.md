# A full hub kept a full anchor, and a boat's SOS never reached the desk

**Found by** other draws of `TestBusyForgetfulHubWithFewLinksJoinsABoatAndADesk`: a forgetful hub with 3 slots, 18 small phones, a desk, and a boat that comes late. On 7 of 120 seeds the desk lacked about 5,800 SOS for good. It said that it was catching up.

**Cause.** A hub keeps one link, its anchor, so that a phone with room meets all the others. A small phone had called while it still had room, and the hub never took that word back. So the desk could not take its place, and was never linked together with the boat.

**Fix.** An anchor that says it is short of room makes way for a caller that has room and is not short. Of 64 draws, 5 had lost the SOS, and now none is even late.

**Test.** `TestAnchorThatHasFilledUpMakesWayForACallerWithRoom`.
