# A duplicate's plea came unmarked on an open card, and a close there covered it

**Found by** a model tester (`duplicates_plea_unmarked_on_open_card`, `close_covers_duplicates_unread_plea`).

**Cause.** The card compared only the main call with what it had shown.

**Fix.** It compares the duplicates too, warns, and holds its buttons for a moment.

**Test.** `TestADuplicatesPleaIsMarkedOnAnOpenCard`, which failed without it. **Cost.** None.
