# `given_up` could be wrong, with no sign of doubt (partly fixed)

**Found by** the model that [last mended the count](../design/store-mending.md#guesses-were-taken-for-facts).

## After a resume

**Cause.** A node that has forgotten ids cannot tell them from ids that it never had. It took an application's unknown ids for forgotten ones, and so told of too few losses.

**Fix.** No one number can be right for both applications, so a batch has a second. `maybe_given_up` counts those that were left out on that guess, and `floodlight inbox` prints it.

**Test.** `TestWhatAResumeMayHaveMissedIsCountedWhateverItLists`, which has the lists of the known bug's test.

**Cost.** One more field, which is absent unless it is over zero.

## After damage (open)

Once a segment has lost its log and its keys, nothing says whether the numbers around a damaged SOS were SOS too, or status that was given up. `TestKnownBugDamageCountsAsGivenUpOnceItsLogAndItsKeysAreGone`.

**An attempt.** A replay with no log took every number that a hole spans for lost. With one damaged record, the count went from too high to 6 too low: 4,123 for 4,129. The test only looks for too high a count, so it would have passed. It was not kept.

**Not built.** The heads of damaged records would give the count for the test's changed byte, but not for a lost sector, which is how disks fail. Counts in `head` would have it written again for every segment.
