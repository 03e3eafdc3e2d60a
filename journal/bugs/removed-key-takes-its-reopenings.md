# Removing a desk's key closes again the calls that it had reopened

**No fix. Found by** a model tester, from reading. `TestARemovedKeysReopeningGoesWithItUnlessTheCallerHasWrittenSince` shows it. The manual did not say so, and now does.

**Why.** A removed key's words must stop counting. Whoever holds the key chooses a message's date and what it claims to have seen, so a thief can write the very bytes that the clerk wrote before the theft. To keep those reopenings would let him open every closed call for good, and a node that never trusted the key could not tell them from any stranger's. The caller's own news still opens her call.
