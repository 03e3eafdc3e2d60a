# A plea after an unsent cancel ended inside the cancelled call

**Found by** a model tester. With her node down she cancelled, and then picked "I still need help". Both were saved, and the call was closed for good.

**Cause.** That button addressed its update itself. Her own call's button was mended earlier, but news of a call for someone else still did so, and a repeated plea
was dropped as a copy of one from before the cancel.

**Fix.** Every update goes through the rule in [restore-swallows-sos.md](restore-swallows-sos.md), which counts the ends that are ahead of it in the outbox.

**Tests.** `TestPleaAfterAnUnsentEndIsANewCall`, `TestSamePleaAfterAnUnsentCancelIsNoRepeat`. **Cost.** None beyond that rule's.
