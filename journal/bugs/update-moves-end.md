# Each update at a slow desk moved a notice's end

**Found by** a model tester (`update_moves_end`). It came with the fix for [slow desks](slow-desk-order-arrives-expired.md), and was never released.

**Cause.** Readers took every end for one that the sender's clock had set, though an update only keeps it.

**Fix.** An end that a node has already heard live is moved by as much as it was then.

**Test.** `TestAnUpdateAtASlowDeskKeepsTheEnd`.

**Cost.** None.

**Still open.** A desk with a fast clock takes the others for slow, so its update still puts off the end by its error. It cannot tell which clock is wrong, and the other guess would end an order early: `TestKnownBugAFastDesksUpdatePutsOffTheEnd`.
