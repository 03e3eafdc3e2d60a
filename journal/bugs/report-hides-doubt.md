# The desk's report gave a place that she may have left, unmarked

**Found by** a model, from reading the report's code beside [the same fault of the screen](move-in-note.md).

**Cause and fix.** It did not read `position_stale`. Such a place now says "from before the latest news".

**Test.** `TestTheReportDoubtsAPlaceFromBeforeHerLatestWords`. **Cost.** None.
