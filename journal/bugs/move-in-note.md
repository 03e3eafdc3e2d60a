# A move told in a note left the position unmarked

**Found by** a model tester, with `move_in_note_leaves_old_place`. Crews kept the distance to her house. A row also said "Now at" of a place from before her latest news.

**Cause.** Only updates made a position stale, and the row did not ask whether a place in words was. **Fix.** Her notes count too, and the row says "Before the news".

**Test.** `TestARowDoubtsAPlaceFromBeforeHerLatestWords`. **Cost.** None.
