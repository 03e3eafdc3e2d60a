# A neighbour's clock that was years ahead kept a node's dates ahead

**Found by** a tester, which was a model, on real nodes (`far_neighbour_keeps_dates_fast.py`). A clock that had been an hour fast was put right. Its one neighbour had sent nothing, and was five years ahead.
The next SOS was dated 3,591 s ahead. `e3fcdc62` and `8177236a` are right.

**Cause.** It came with [asking neighbours for the time](fast-clocks-stay-fast.md). Any later clock was taken to show that the node's had been set back.

**Fix.** A clock more than 30 days past the node's last message is left out. The verdict of the rest lasts only until other neighbours give another.

**Test.** `TestNeighboursWrongClockDoesNotKeepDatesAhead`.

**Cost.** A node that starts on a stale clock after a month off goes by its stored dates alone, as at `e3fcdc62`. A neighbour that is less far ahead still looks like a right one.
