# The room of each resume was never given back

**Found by** a model tester. After 22 resumes a 1 MB node refused all messages.

**Cause.** Excluded ids counted as pinned for ever.

**Fix.** A segment notes that it has some, and is measured again once a later resume has cleared them.

**Test.** `TestRoomOfAListIsGivenBackAfterTheNextResume`.
