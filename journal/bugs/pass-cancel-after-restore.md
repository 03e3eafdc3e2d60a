# A former desk browser's cancel does nothing if its node has lost the call (gone with its design)

**Found by** a model tester. A browser calls as the desk, goes on as a resident, and cancels while its node, restored from before the call, has no neighbour. The cancel is saved, and the call stays open. Her page shows it again once it is back, and she can then end it.

**Cause.** Such a browser has [two devices](role-change-loses-call.md), and the node picks by the call. With no call it takes the resident's.

**An attempt** saved a cancel under each device, since the wrong one does nothing. The call then ended. But a model tester showed that this publishes the secret of a browser which had only opened the desk's page and sent nothing there.
Any resident could then cancel her later calls. That is worse than a call which stays open, so it was undone.

**Why it stays.** To take the desk's would void her cancel of a call that she made as a resident, and to refuse it would keep it waiting for ever after a wipe.

**Left to try.** The page could remember in which role it made each call, and say so.

**Test.** `TestFormerDeskCancelsACallThatItsNodeHasLost` passes since [calls were designed anew](../design/calls.md).
