# A restored shelter refused a resident's news

**Found by** a model tester. Until her call came back from a neighbour, her update got a final 403.

**Cause and fix.** A call that the node lacked was taken for someone else's. Such an update is now saved as a call of its own, and costs a call's ration.

**What failed.** At first it passed as an update, since readers match its device. A second model tester showed that they match the key too: after a wipe
her words vanished once the call came back. A 503 would have kept them from crews at a shelter that stays alone.

**Test.** `TestNewsOfACallThatTheNodeHasLostIsTakenAsACall`. **Cost.** Crews see two calls. Her cancel of the lost one is refused until it has come back, and after a wipe for good.
