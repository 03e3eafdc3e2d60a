# An SOS in the reserve was lost if its files were away at a start

**Found by** the store's model, in seed 72000288.

**Cause.** The reserve keeps writes as patches to the ends of a log and a file of own messages. A start dropped a patch that began past its file's end. If both files were away then, none fitted, and the reserve was soon cleared. The files came back without the SOS.

It took a disk that another program keeps full, a restart before there is room, and both files missing at that start.

**Fix.** A patch to a file of own messages has whole, signed records. A start reads those that fit nothing, and takes them back as it does another history's. The reserve is not cleared until they are synced.

**Not taken:** writing such a patch to a new file, behind zeros. The file that comes back would replace it.

**Test.** `TestSOSInTheReserveOutlivesAStartWithItsFilesAway`.
