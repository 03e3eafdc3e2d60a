# An address that she had left stayed among her words

**Symptom.** After she had moved her pin, the desk's row gave the old address with no mark. So did a call that continued hers.

**Cause.** A message's text ends with its place, for readers that know no such detail. Only the card took that off.

**Fix.** A call's document has `first_place` once her place no longer includes it, and the row says "Was at". A call that continues another marks each such line as it repeats her words, sealed or open.

**Not changed.** The words that an update repeats for full nodes. Readers compare those line by line with the earlier texts, so a mark would show a line twice.

**Tests.** `TestTheDesksRowMarksAnAddressThatSheHasLeft`, `TestANewCallMarksEachAddressThatSheHasLeft`.
