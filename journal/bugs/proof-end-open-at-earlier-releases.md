# A call that she ended after a wipe stayed open at earlier releases

**Found by** a model tester, with `proof_end_stays_open_at_old_nodes.py`. It came with [the lock](cancel-after-wipe-untold.md).

**How it showed.** A resident cancelled after her shelter was wiped. A node of `8177236a` kept the call open, and an upgraded desk's close was refused with `call_ended`.

**Cause.** Earlier releases read no proof. To an upgraded desk the call had ended, so it was off the list.

**Fix.** A desk may close a call that only a proof has ended, and [does so by itself](../design/follow-ups.md). Upgraded nodes still show her own end.

**Test.** `TestADeskClosesACallThatOnlyAProofHasEnded`. **Cost.** One message from each desk that has not heard another's close.
