# The node's cancel of a continued call left the old one open

**Found by** a model tester, with `nodes_cancel_leaves_lost_call`.

**Cause and fix.** Only her own device ended both. The node, which speaks for its phones, now does too.

**Test.** `TestBothCallsEndWhoeverCancelsAndWheneverTheOldOneCameBack`.
