# A call that a removed key had closed stayed cancelled in CAP

**Found by** a model tester (`cap_reopened_call_stays_cancelled`).

**Cause.** Versions are named from the messages and the trust alone, and no trust always came first. A key can be added or removed, so no fixed order is right.

**Fix.** The present trust always comes last. And if an alert in the folder has already ended the version, it gets a new identifier.

**Test.** `TestEachChangeOfTrustGivesAnAlertThatNoneHasEnded`.

**Cost.** Up to four more file look-ups for each alert. A reader that removes the files still gets the old identifier, though now with a reference to the Cancel.
