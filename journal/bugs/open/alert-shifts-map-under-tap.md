# An alert shifts the map under a tap

**Status.** Open: pages

**For users.** On a touch screen, a new alert shifts the desk's map under a tap. Check the chosen call's code.

**Tests.** `TestKnownBugANewAlertShiftsTheDesksMap`.

**Notes.** A new alert shifts the desk's map, so on a touch screen a tap on a pin can choose another call or none. [It stays still under a mouse](../alert-moves-the-map.md). Give the alerts a fixed height, or ignore a tap on a map that has just moved.
