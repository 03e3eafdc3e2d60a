# An awaited dig held up a boat's short one

**Found by** a model tester, by reading. Its script showed nothing on real nodes, so only the test does. It was a regression of [waiting for a dig](current-while-digging.md).

**Cause.** Awaited digs went first. So while a restarted phone went through a long log, a boat that came later was asked only in the moments when a search took that link.

**Fix.** That order is gone, and the links take turns as they did before.

**Test.** `TestAwaitedDigDoesNotHoldUpThatOfALaterLink`.

**Cost.** An awaited dig shares its pace with the others, so the phone can say `catching_up` for longer.
