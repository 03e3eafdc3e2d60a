# A late call from a slow clock overstated its wait

**Found by** a model's reading. Only a station's slow clock was allowed for.

**Cause.** A call that comes in a catch-up has only its sender's date.

**Fix.** Any later message about a call from that node, if it is heard live, shows how slow its clock is.

**Test.** `TestALiveUpdateFromASlowClockPutsItsLateCallsWaitRight`. Its author did not see it fail. A second model later took the fix out, and it did.

**Cost.** One entry in the index for each such message from a slow clock. Up to 2,000 such nodes are allowed for.

**Still open.** With no live message, a fresh call from a slow clock has the same bytes as an old call from a right one, so no rule can date both. The desk gives the longer wait, which ranks the call higher, and marks it as unsure: `TestALateCallFromASlowClockHasTheLongerWaitAndIsMarked`.

That was listed as a proof that no fix exists. A model reviewer moved it back: it holds only for what a catch-up carries today. The caller's node knows how old its call is, and could say so. `TestKnownBugLateCallFromASlowClockOverstatesItsWait` shows the bug.

**A phone in reach** could stay unheard for good. Every 3 minutes it now looks whether a trusted key that it hears live is ahead of it. If so, and it has an open call, it says once that it is no station, which shows its clock: `TestASlowPhoneWithAnOpenCallShowsItsClockOnceItHearsADesk`. Phones with right clocks send nothing, and no stranger can make them. It costs a node that trusts some key a read of up to 1,000 messages at each look.

**A phone that hears no desk that it trusts** does the same if most senders that it hears live are ahead, and it has sent anything since its start: `TestASlowPhoneThatHearsNoDeskShowsItsClockOnceMostOthersAreAhead`, which failed without it.
Strangers can now make such a phone read its calls, and say that once for each message of its own. A node that has sent nothing is left out, or they could make every relay build its index.

What is left is a phone that is cut off from the desk, or has no trusted key to go by and has restarted or is among slow clocks. An age from a relay would be unsigned, so any relay could send a call to the back of the queue. That was judged worse than a marked wait that is too long, and was not built.
