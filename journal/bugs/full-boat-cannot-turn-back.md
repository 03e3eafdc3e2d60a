# A crew could not turn back from a call that its phone had given up

**Found by** a model tester, with `full_boat_signs_off_but_is_coming`.

**Cause and fix.** Every helper's act needed the call. A `withdraw` now needs only the crew's own earlier word, which a node keeps, and signing off sends one.

**Test.** `TestACrewTurnsBackFromACallThatItsPhoneHasGivenUp`.

A restored node that has lost that word too [withdraws it when it comes back](restored-boat-signs-off.md).
