# Sums were wrong after copies were unpacked over each other

**Found by** the store's model, in seed 78003895 at `c8c94a2e`.

**Cause.** Files of keys from two futures had each added the same three messages.

**Fix.** A start that finds another history's files has the sums corrected. That was tried before, and taken out because a life with a real restore then failed.
It had only led that life to [another bug](kept-since-after-a-tiny-restore.md).

**Test.** `TestSumsAreRightOnceAnotherHistoryHasBeenUnpackedOverTheFolder`, which writes the second entry by hand.

**Cost.** One pass over the ledger after such a start. If the node stops before that ends, and those files have gone, no later start repeats it.

**Seed 5008500** had wrong sums after an unpacking at `3aad1d37`, and was only taken for this bug. It fails again at that commit, and passes there with this fix's one line and no other change.
