# A map that was copied over the old one went blank

**Found by** a model tester (`map_copied_over_goes_blank`).

**Cause.** The node kept the size and the ETag of its start.

**Fix.** Each request compares the file's size and date, and a changed one is checked and taken up. An unsound one is logged, and the old is served if it is still whole.

**Test.** `TestServesAFileThatWasCopiedOverTheOld`.

**Cost.** One `stat` for each request.
