# Out of reach, a call showed nothing that the crew had done

**Found by** a model tester, in a browser. Accept was offered again, Mark resolved never, and the outbox's lines were all alike.

**Cause.** Calls were drawn from the node's last answer alone. **Fix.** The outbox is laid over them, and its lines name the call, the act and the words. On a short screen they no longer repeat that the node is away.

**Test.** `TestAJobCanBeFinishedOutOfReach`. **Cost.** None.

At first an answer vanished again if contact was lost just after it was saved, which `turn_back_loses_alert` showed. It now stays until the node next answers: `TestAnAnswerShowsIfContactIsLostJustAfterItIsSaved`.
