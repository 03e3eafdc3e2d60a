# An SOS in the reserve is lost if its files are away at a start (open)

**Found by** the store's model, in seed 72000288.

**Cause.** The reserve keeps writes as patches to the ends of a log and a file of own messages. A start drops a patch that begins past its file's end. If both files are away then, none fits, and the reserve is soon cleared. The files come back without the SOS.

It takes a disk that another program keeps full, a restart before there is room, and both files missing at that start.

**Not fixed, and no fix was tried.** A patch to a file of own messages has whole, signed records. So a start could take those back as it does another history's, before it clears the reserve. It must then leave out a send that was refused.

**Test.** `TestKnownBugSOSInTheReserveIsLostIfItsFilesAreAwayAtAStart`.
