# A jump of the clock is misjudged

**Status.** Open: wrong

**For users.** A node that has heard no right clock since its start can misjudge a jump of its own. A paused virtual machine then keeps orders too long and shows waits too short. A slow desk among equally slow nodes ends its orders when its clock is set, until it hears one of them that is still slow. Check the orders afterwards.

**Tests.** `TestKnownBugAPauseWithNoWitnessIsTakenForASetClock`, `TestKnownBugASetClockWhoseWitnessesWereAsSlowIsTakenForAPause`.

**Notes.** A node that has heard no right clock since its start can take a pause for a set clock, or the reverse, so that orders and waits are off by the jump. [The full account](../step-with-no-good-witness.md). The first is the price of keeping a lone slow desk's orders. The second lasts until a witness is heard that is still slow.
