# A call that she ended after a wipe stays open at earlier releases

**Open.** Found by a model tester, with `proof_end_stays_open_at_old_nodes.py`. It came with [the lock](cancel-after-wipe-untold.md).

**How it showed.** A resident cancelled after her shelter was wiped. A node of `8177236a` kept the call open, and an upgraded desk's close was refused with `call_ended`. Before the lock, the call stayed open everywhere, and a desk could close it.

**Cause.** Earlier releases read no proof. To an upgraded desk the call has ended, so it is off the list.

**Left to try.** Have a desk close such a call by itself. No fix was tried.

**Test.** `TestKnownBugADeskCannotCloseACallThatOnlyAProofHasEnded`.
