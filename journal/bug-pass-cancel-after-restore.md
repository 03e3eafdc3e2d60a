# A former desk browser's cancel did nothing if its node had lost the call

**Found by** a model tester. A browser calls as the desk, goes on as a resident, and cancels while its node, restored from before the call, has no neighbour. The cancel was saved, and the call stayed open.

**Cause.** Such a browser has [two devices](bug-role-change-loses-call.md), and the node picks by the call. With no call it took the resident's.

**Fix.** It then saves a cancel under each. A cancel does nothing to a call that is not its author's, so the wrong one is void on every release. The desk's carries none of her words, which would have the desk's trust.

**Weighed.** To take only the desk's would void her cancel of a call that she made as a resident, and to refuse it would keep it waiting for ever after a wipe. The page could say in which role it called, but not in a cancel that an earlier page has queued.

**Tests.** `TestFormerDeskCancelsACallThatItsNodeHasLost` and `TestAPassEndsALostCallUnderBothDevices`.

**Cost.** One more small message, only in that case. A call that she made as the desk then ends without her note.
