# Her cancel ended a call that a desk had split from it

**Found by** a model tester (`her_end_ignores_split`).

**Cause.** Her node looked for the split only on the old call. If the new one had been the duplicate, the old one had only `parted`, which did not say from whom.

**Fix.** `parted` names the call that has left.

**Test.** `TestHerEndLeavesTheOldCallThatADeskHasSplitHerNewOneFrom`, which failed without it. **Cost.** About 40 bytes in that message.
