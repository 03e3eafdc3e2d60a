# One unwritable sector had every SOS refused

**Found by** a model tester (`bad_sector_refuses_every_sos`). 75 of 75 failed, until a restart.

**Cause.** Each sync first cut back the file that had failed, which wrote that sector again.

**Fix.** A closed file that cannot be cut back stops no sync, and is let go after three good ones. The head says where its segment ends. One of which nothing counts is deleted instead: the model showed that a start took it for another history's.

**Test.** `TestFileThatTakesNoWritesKeepsOutOnlyOneSOS`.

**Cost.** The send that failed there may be in history after a restart. Its sender was told that it may have been saved.
