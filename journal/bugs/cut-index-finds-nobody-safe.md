# An index with no room found nobody safe

**Found by** a model tester (`cut_index_finds_nobody_safe`). `safe find` said that nobody had checked in, though history had her.

**Cause.** The search read only the index, which had left older messages out.

**Fix.** A cut index searches history too. It then looks there for a withdrawal, or a later call of hers, and shows no check-in that has either. Such a check-in can also be withdrawn now.

**Test.** `TestACutIndexFindsEveryCheckInThatStands`, which found nobody before. The script needs [the same change of set-up](cut-index-lists-ended-calls.md).

**Cost.** While the index is cut, a search reads history once, or twice if it finds somebody.
