# An order for a second area replaced the first

**Found by** a model tester (`second_order_replaces_first_area`).

**Cause.** The default topic was made from the text alone.

**Fix.** It is made from the outlines too. With no topic given, a standing notice of another area is never overwritten.

**Test.** `TestTheSameWordsForAnotherAreaAreAnotherOrder`.

**Cost.** An order with outlines has another default topic than before.
