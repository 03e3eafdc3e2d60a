# A restart ended the first fill of the second copies

**Found by** a model tester. The latest own messages were left with one copy.

**Cause.** A start added what the files lacked only if they were empty, or if all own messages fitted. A power cut, which takes their unsynced end, had the same effect.

**Fix.** It always adds what they lack after the oldest message that they have.

**Wrong guess.** Filling the newest first would put them in the file that is dropped first.

**Test.** `TestFirstSecondCopiesGoOnAfterARestart`.

**Cost.** Where not all fit, each start reads the log back to the oldest that has a second copy.

**Test today.** `TestSavedSOSHasTwoCopiesThroughFailedSyncsAndPowerCuts`. A send now writes both copies, and no file takes turns. The tests that are named above are gone.
