# Laptops that hear no beacons wait minutes for turns at a full node (open)

**Found by** a tester, a model, on real nodes: 14 laptops on which another program had UDP 4746, each wired to one desk with 7 slots. 49 of 60 messages were late, and SOS by up to 143 s. With 7 such laptops, or 14 that could hear, none was. `a28b1ab` has it too.

**Cause.** A node that hears nobody says in its beacon that it may have many ways in, so that a crowd which it walks into does not all call it. The desk therefore does not become a hub for it, and leaves the call to others.

**Test.** `TestKnownBugLaptopsThatHearNoBeaconsWaitLongForTurns`: a turn comes after 73 s, and after 17 s for laptops that name one way in.

**Left to try.** Nothing was built. A laptop could learn that it is deaf from being called by one that it cannot hear, but that does not help those which still wait for their first call.
