# A slow desk's order stays expired if the desk is trusted late

**Found by** a model tester (`late_trust_leaves_order_expired`). A shelter got an order in a catch-up, heard the desk live, and only then trusted it. The order had expired, though a fresh index had it in force. Earlier releases show it as expired either way.

**Cause.** [The desk's clock is noted](slow-desk-order-arrives-expired.md) only if its key is trusted when a message is filed.

**Fix.** When the trusted keys change, the index looks for their live messages going back until it has one for each key. To note every key's clock would let strangers grow the tables without bound. The first fix stopped after 20,000 messages. It now takes that many at each step, so pages get the notices meanwhile.

**Test.** `TestASlowDesksOrderIsInForceIfItIsTrustedAfterItWasHeardLive`, and `TestASlowDesksOrderIsInForceIfItIsTrustedLongAfterItWasHeardLive`, which failed with that bound.

**Cost.** The API's notices wait for up to one pass over history after each change. A live message that is behind a read that fails, is not found: the desk's next one mends that.
