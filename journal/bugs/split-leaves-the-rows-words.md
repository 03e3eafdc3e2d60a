# A split left the row's words on the split call's own duplicates

**Found by** a model tester (`split_of_a_row_keeps_life_lowered`, `split_of_a_row_leaves_her_closed`). A was joined into B, and B into C. After B was split off, A kept the row's `low` over her own `life`. If another desk had closed the row meanwhile, A stayed closed.

**Cause.** A word that comes by way of a join lists only the call's own join, and only a split of that one undid it. What a split told the others depended on the row as it was shown, and not on the joins.

**Fix.** A split, or a join into another row, goes by the joins (`View.Branch`). It says `parted` to each call above and below. Below, that counts as a split against the words that had not seen it.

**Wrong guess.** That a join's check could go by `Branch` too. It would refuse a join into a call that an ended duplicate has left (`TestACallCanBeJoinedIntoOneThatAnEndedDuplicateHasLeft`).

**Tests.** `TestPartingGivesBackTheDangerOfADuplicatesDuplicate` and `TestACloseDoesNotReachTheDuplicateOfACallThatAnotherDeskParted` failed. `TestRandomActsOnJoinedCalls` lacked triage, and now fails without the fix too.

**Cost.** One message more for each call above and below. A `low` or a `resolved` that B's own row had before its join is undone on A too, which errs toward help. Earlier releases undo none of this.
