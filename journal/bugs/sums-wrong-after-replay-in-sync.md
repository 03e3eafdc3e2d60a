# The set's sums stayed wrong after its keys were made again

**Found by** the store's model, in seed 50101199 just before 4a331e1f.

**Cause.** A damaged file of keys had a missed key, which the open segment took away when its message came. The corrections that follow a replay go through closed segments only, and a sync that was under way kept the open one from closing. So the key counted as less than none.

**Fix.** The corrections wait until that segment has closed.

**Test.** `TestSumsAreRightThoughASyncIsUnderWayWhenKeysAreMadeAgain`.

**Cost.** Merges wait for that sync too.
