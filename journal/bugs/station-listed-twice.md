# A station that gets another key is listed twice

**Found by** a model tester, as a lead, and repeated on real nodes. A wiped shelter was named again, and then got its backup with `--other-node`. The desk listed "School" twice.

**Cause.** A station is its key, and nothing ends the one that it had meanwhile.

**Fix.** A station strikes its own last word under each former key, and signs that with that key. It does not if any word under that key came from elsewhere, since that is a copy of its folder, whose silence must show. A strike lasts only until that key speaks again.

**Wrong guess.** That only the restore can know that the old key is dead.

**Not chosen.** To merge by name would hide the silence of one of two shelters of one name. So a wiped station, whose old key is gone, is still listed twice until a desk forgets it.

**Tests.** `TestAStationThatGetsAnotherKeyIsListedOnce`, which failed with the fix taken out, and `TestAStationThatHasLeftItsKeyToACopyHidesNoSilenceOfThat`.

**Cost.** One SOS for each former key. A copy whose words have not reached the node yet is off the list until its next word.
