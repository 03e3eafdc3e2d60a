# A slow desk's order stays expired if the desk is trusted late

**Found by** a model tester (`late_trust_leaves_order_expired`). A shelter got an order in a catch-up, heard the desk live, and only then trusted it. The order had expired, though a fresh index had it in force. Earlier releases show it as expired either way.

**Cause.** [The desk's clock is noted](slow-desk-order-arrives-expired.md) only if its key is trusted when a message is filed.

**Fix.** When the trusted keys change, the index looks for their live messages among the last 20,000. To note every key's clock would let strangers grow the tables without bound, and to read all history again would hold up every notice at each `trust add`.

**Test.** `TestASlowDesksOrderIsInForceIfItIsTrustedAfterItWasHeardLive`.

**Cost.** Notices wait for that reading once after each change. A live message that is further back, or behind a read that fails, is not found: the desk's next one mends that.
