# A hand-written update made a call that no desk could close

**Found by** a model tester, with `call_that_cannot_be_closed` and `resident_blocks_closing`.

**Cause and fix.** A stamp could hold the characters that separate stamps, and an update could pass on an end's own mark. Such a stamp is now no stamp, and marks are not hearsay. More than 12 unrelated runs did the same: an end now lists as many as fit in 400 bytes, those that no end has seen first.

**Test.** `TestADeskClosesWhateverACallerWritesByHand`. Its first draft allowed one close for 20 runs; the longest entries fit only 12. **Cost.** Such a call can need several closes.
