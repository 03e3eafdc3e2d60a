# A damaged list kept a stolen key

**Found by** a model tester (`damaged_list_keeps_stolen_key`): a hand edit removed a key and spoilt another line.

**Cause.** As in [the all-or-nothing list](trust-list-all-or-nothing.md).

**Fix.** The same.

**Test.** `TestOnlyTheSoundLinesOfAListCount`.

**Cost.** None.
