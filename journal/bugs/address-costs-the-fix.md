# An address with no word in it cost an SOS its position

**Found by** a model tester (`address_without_a_word_loses_fix`). It came with [the fix that keeps an address](locate-wipes-address.md), and no release has it.

**Cause.** The page looks for degrees among words only if it sees two letters together. A fix beside "1200 N 400 W" or "A-4" has none, so it went as words, with no pin.

**Fix.** The dot that the page puts between a fix and an address counts as well.

**Test.** `TestAnAddressWithNoWordDoesNotCostHerTheFix`, which failed without it. **Cost.** None.
