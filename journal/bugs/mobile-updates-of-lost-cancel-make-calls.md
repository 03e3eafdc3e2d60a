# Each update of a cancelled call made another call, on a phone that had lost the cancel

**Found by** a tester, a model, on real processes. It came with [the fix for a duplicate](mobile-update-goes-to-duplicate.md), before any release had that. Three updates left three open calls, two of them at the old place.

**Cause.** That fix went back to the old call whenever the node would take news of it. A node that was restored from before the cancel thinks that it would.

**Fix.** A call that she was shown as ended keeps its successor, whatever the node knows.

**Test.** `TestUpdatesOfACallWhoseCancelTheNodeHasLostMakeOneNewCall`. **Cost.** None.
