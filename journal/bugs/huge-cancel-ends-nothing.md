# A Cancel with over 64 KB of words was refused

**Found by** a model tester (`huge_cancel_ends_nothing`). It came with the fix of [the dropped instruction](cap-cancel-drops-instruction.md), and was never released.

**Cause.** All its words had to fit in a notice, or the order stood.

**Fix.** They are cut, with an ellipsis, and the desk is told. They also go out after the withdrawals, so a failure to send them holds none back.

**Test.** `TestACancelWithMoreWordsThanANoticeHoldsStillCancels`.

**Cost.** Words past about 57 KB are not sent.
