# The shift's report left words out, with no mark

**Found by** a model, in a browser.

**Cause and fix.** It printed a call as a screen has it: 20 updates, 30 replies, each sender's latest of an act, and the closing one first. It skipped updates with no text, and her own danger. It now folds a log of up to 1,000 of each, in order of time, and counts the rest. A card counts the updates that it leaves out.

**Test.** `TestTheReportAndTheCardLeaveNothingOutInSilence`.
