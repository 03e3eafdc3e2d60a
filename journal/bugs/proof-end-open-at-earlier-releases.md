# A call that she ended after a wipe stayed open at earlier releases

**Found by** a model tester, with `proof_end_stays_open_at_old_nodes.py`. It came with [the lock](cancel-after-wipe-untold.md).

**How it showed.** A resident cancelled after her shelter was wiped. A node of `8177236a` kept the call open, and an upgraded desk's close was refused with `call_ended`.

**Cause.** Earlier releases read no proof. To an upgraded desk the call had ended, so it was off the list.

**Fix.** A desk closed such a call [by itself](../design/follow-ups.md), at the cost of one message from each desk. That rule was deleted with [version 3 of the link](../design/link-version-3.md), since no node of those releases can be in the mesh.

**Test.** `TestACallThatOnlyAProofHasEndedNeedsNoClose`.
