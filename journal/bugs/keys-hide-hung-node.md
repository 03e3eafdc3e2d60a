# Keys hid a hung node

**Found by** a model tester, with `keys_hide_a_hung_node`. With a key every 5 s, old calls passed for current.

**Cause.** Each request discarded the one before, and so its timeout. The crews' page did the same. **Fix.** Both count the time since they began to wait.

**Test.** `TestKeysDoNotHideAHungNode`. **Cost.** None.
