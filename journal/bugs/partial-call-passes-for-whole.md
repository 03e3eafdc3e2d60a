# Out of reach, part of a call passed for the whole

**Found by** a model tester, in a browser. "Live wire at the gate" was never shown or alerted. A search left the old rows as its result.

**Cause.** A row has only the latest updates, and answering it marked all as seen. **Fix.** The card and the list say what they lack, and the rest alerts when it comes.

**Test.** `TestOutOfReachNothingPartialPassesForWhole`. **Cost.** None.
