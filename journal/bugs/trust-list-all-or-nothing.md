# One bad character in the trust list dropped every order

**Found by** a model tester (`one_bad_character_drops_orders`). After a restart the shelter showed no order, a closed call was open, and `status` said nothing.

**Cause.** The list was parsed all or nothing. A start took nothing, and a running node kept the old list.

**Fix.** The sound lines count and no others, running or at a start, also where some bytes are not text. `status` names the fault. `trust remove` works on such a list, since its keys now count. A phone sets aside only the bad lines.

**Test.** `TestOnlyTheSoundLinesOfAListCount`, `TestAKeyCanBeRemovedFromADamagedList`, `TestStatusTellsOfADamagedTrustList`.

**Cost.** None. While the file cannot be read at all, a running node keeps the keys that it had, and `status` says so.
