# A hub on a long path is late

**Status.** Open: late

**For users.** A hub with more neighbours than links is late at round trips of 2 s and more. Add a second way in.

**Tests.** `TestKnownBugHubOnALongPathIsLate`.

**Notes.** [A hub with more dependants than slots](../hub-on-long-path.md) is late at round trips of 2 s and more. Other lengths of turn did not help. A shorter dial needs a new handshake.
