# A word added to a position said "Moved"

**Found by** a model tester, with `added_word_says_moved`. " upstairs" took away her pin.

**Cause.** A grid reference was read only alone, and degrees among words only after a question. The update thus had words and no position. **Fix.** A reference is found among words, and a place that she has sent is not asked about again.

**Test.** `TestAWordAddedToAPositionKeepsThePin`. **Cost.** None.
