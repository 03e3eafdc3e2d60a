# Two alerts disagree after a wipe

**Status.** Open: pages

**For users.** After its node is wiped, the page of a caller who had checked in as safe says both that her SOS is open and that it is gone. Call again.

**Tests.** `TestKnownBugAnAlertOfHerOpenSOSOutlastsAWipe`.

**Notes.** After a wipe, a caller's alert that she has an SOS open stays beside the one that it is gone. The first is raised when someone who has checked in calls, and `safe.js` takes it down only with the check-in.
