# `given_up` can be wrong, with no sign of doubt

**Open.** [A resume's count cannot be exact](../design/store-mending.md#guesses-were-taken-for-facts). And once a segment has lost its log and its keys, nothing says whether the numbers around a damaged SOS were SOS too, or status that was given up.

**Tests.** `TestKnownBugListedIDsThatTheNodeNeverHadLowerGivenUp` and `TestKnownBugDamageCountsAsGivenUpOnceItsLogAndItsKeysAreGone`.

**An attempt at the damage.** A replay with no log took every number that a hole spans for lost. With one damaged record, the count went from too high to 6 too low: 4,123 for 4,129. The test only looks for too high a count, so it would have passed. It was not kept.

**Left to try.** Keep each segment's counts in `head`. For the resume, a batch would need a second number, for the most that may have been given up. That changes the API, and was not tried.
