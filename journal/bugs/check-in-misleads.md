# A check-in did not say how it stood

**Found by** a model tester, in a browser. A long name was cut silently, "Saved" never changed, and taking back one of two left her listed.

**Cause.** The card knew only what was typed. **Fix.** A long name is refused with the reason, the node says whether a check-in has left, and a name has one card.

**Test.** `TestACheckInSaysHowItStands`. **Cost.** None.
