# TAK's remarks lost a caller's latest note

**Found by** a model tester, by reading.

**Cause.** Remarks are cut at 4,000 letters, and notes came last.

**Fix.** If her latest words are a note, it also comes before her updates.

**Test.** `TestLongRemarksKeepTheCallersLatestNote`.

**Cost.** None.
