# Many desks behind a full hub are late

**Status.** Open: late

**For users.** Many desks behind one full hub can wait minutes for older SOS, and say `catching_up` meanwhile. Give the hub room, or add a second way in.

**Tests.** `TestKnownBugManyDesksBehindAForgetfulHubAreLate`.

**Notes.** [Twelve desks at a forgetful hub](../desk-behind-forgetful-hub.md) can take over a minute to get several boats' older SOS. They say `catching_up` meanwhile. At a busy hub with three links, [one desk waited 13 minutes](../../design/tests-of-luck.md#what-the-draws-found), on 1 draw of about 100. No test sets that off.
