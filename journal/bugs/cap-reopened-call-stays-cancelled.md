# A call that a removed key had closed stayed cancelled in CAP

**Found by** a model tester (`cap_reopened_call_stays_cancelled`).

**Cause.** Versions are named from the messages and the trust alone, and no trust always came first. A key can be added or removed, so no fixed order is right.

**Fix.** The present trust always comes last. And if an alert in the folder has already ended the version, it gets a new identifier.

**Test.** `TestEachChangeOfTrustGivesAnAlertThatNoneHasEnded`.

**Cost.** Up to four more file look-ups for each alert.

**A reader that removed the files** still got the old identifier. With `--follow` or `--from`, the export now keeps the headers of such alerts for 30 days, in the user's own folder: a hidden file among the alerts would break a reader that takes all that is there. Test: `TestAReaderThatTakesTheFilesGetsNoIdentifierThatHasEnded`. It costs a small file for each version of a call that a desk has closed. A single export is a snapshot, and goes by the folder alone.
