# A send removed the newer file of second copies

**Found by** a model tester.

**Cause.** A start took the smaller file for the one being filled. A failed sync also counted its entries, so enough of those used up a turn.

**Fix.** Each entry has the number of its file's turn. A failed sync puts the counts back. No file goes while it may have the only copy of something.

**Wrong guess.** The place of the first entry does not tell, since places start lower again after a restore.

**Test.** `TestRestartsAndFailedSyncsLeaveTheLatestSecondCopies`.

**Cost.** None.

**Test today.** `TestSavedSOSHasTwoCopiesThroughFailedSyncsAndPowerCuts`. A send now writes both copies, and no file takes turns. The tests that are named above are gone.
