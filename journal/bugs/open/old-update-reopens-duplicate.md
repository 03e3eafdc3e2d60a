# An old update reopens a duplicate

**Status.** Open: wrong

**For users.** A duplicate that was closed with its main call can open again, if the main caller's later update does not say whether it [followed the close](../../../docs/developer/bodies.md#calls-and-acts), as one written by hand may not. Close it again.

**Tests.** `TestKnownBugAnEarlierReleasesUpdateAfterACloseReopensTheWholeRow`.

**Notes.** A duplicate that was closed with its row can open again, for an earlier release's update. [It came with the desk's own acts](../../design/follow-ups.md), and errs towards an open call. Such an update does not say whether it followed the close.
