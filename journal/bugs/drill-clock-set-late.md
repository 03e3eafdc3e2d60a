# A drill's phone could send before its clock had been set wrong

**Found by** CI's `TestDrillWithEveryFault`, once, on a machine with a load of 110. Its one message covered both a message that was missing and one with the right time.
32 more runs under that load passed.

**Cause.** The node hears of its clock by the radio's pipe, at the radio's next tick, and of a send by HTTP. A drill that is behind time does both at once.

**Fix.** A clock that is wrong from time 0 goes with the greeting, before the node starts. A later change is written at once. The older test now says which of its two checks failed.

**Test.** `TestDrillSetsAClockBeforeASendAtTheStart` failed in 1 of 6 runs without the fix, for all eight phones.

**Wrong guess.** That history had come back short, since its reads had just been changed. That is not ruled out for the one run, whose folder was not kept.

**Cost.** None. A send can still overtake a change of the clock in mid-run, if the node is stalled for all the time between them.
