# After a start that could not note a restore, files that had been set aside were never removed for room

**Found by** a tester, a model, from the code. A test then showed it: on a short disk the node gave up history, and kept `aside.*` files that it could do without.

**Cause.** They were listed in the step that sifts strays, which such a start leaves out.

**Fix.** Every start lists them. **Test.** `TestFilesThatWereSetAsideGoFirstAfterAStartThatCouldNotWrite`. **Cost.** One more listing of the folder at a start.

**Test today.** `TestNodeStartsOnADiskThatTakesNoWritesAndSavesOnceItDoes` and `TestBackupThatFillsTheDiskKeepsNoSOSOut`. The tests that are named above are gone.
