# The app has no position after a reboot

**Status.** Open: pages

**For users.** After a reboot, the app gets no position until it is opened.

**Tests.** `TestKnownBugTheServiceMayNotLocateAfterAReboot`.

**Notes.** After a reboot, [the app](../../design/android-courier.md) sends an unsaved SOS, but gets no position until it is opened. Android allows that only to an app that may locate its owner at all times.
