# An outdated close kept a later one of an earlier release from counting

Found by a model tester, with `old_desks_close_never_counts.py`. It came with the rule for plain notes, and was never released.

**How it showed.** A new desk closed a call. The caller, at a node of `8177236a`, wrote a note and an update. A desk of `8177236a` read both and closed the call, which stayed open at every new node.

**Cause.** The first close had not listed the note, and that was held against all closes, though the update had outdated it.

**Fix.** Closes that list notes count against the others only while they would end the call themselves.

**Test.** `TestAnOutdatedCloseDoesNotKeepOneOfAnEarlierReleaseFromCounting`.

**Cost.** The later close cannot say whether it has read the note, as on any call that only such a desk closes.
