# A crew could not turn back from a call that its phone had given up

**Found by** a model tester, with `full_boat_signs_off_but_is_coming`.

**Cause and fix.** Every helper's act needed the call. A `withdraw` now needs only the crew's own earlier word, which a node keeps, and signing off sends one.

**Test.** `TestACrewTurnsBackFromACallThatItsPhoneHasGivenUp`.

**Left.** A restored node that has lost that word too has nothing to withdraw, as `restored_boat_signs_off_but_is_coming` shows. Readers would have to weigh a sign-off against the claims on every call, or the node withdraw each as it comes back. Neither was built.
