# The calls in an emptied file were never handed over

**Found by** a model tester (`emptied_file_hides_upgraded_calls`). 40 calls came back to history, and the inbox said nothing.

**Cause.** A file that ends between two records has no hole. Only the scrub counted its messages, and the inbox had passed by then.

**Fix.** Any reader that reaches the end of a copy compares its messages with the segment's summary, and waits for an audit if some are lacking. The scrub's own count is gone.

**Test.** `TestCopyThatIsCutShortStopsItsReaders`.

**Cost.** The first reader to reach a copy's end reads what it had skipped of that file, once for each start.
