# A CAP order vanished from phones with no withdrawal

**Found by** a model tester. A Cancel was read before the Update that it named. Reading the Update then took the first order off every list, with no alert.

**Cause.** Its withdrawal named the Update as its replacement, though that was never sent.

**Fix.** An alert that is not sent passes on its own replacement. If it has none, the withdrawal is a plain one.

**Test.** `TestAnOrderWhoseUpdateIsNeverSentIsShownAsWithdrawn`. **Cost.** None.
