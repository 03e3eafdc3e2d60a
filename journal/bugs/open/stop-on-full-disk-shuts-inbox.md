# A stop on a full disk shuts the inbox

**Status.** Open: disk

**For users.** If a node with no reserve left stops just after an SOS has taken the last room on a full disk, its inbox can be shut until the application resumes. Make room before you stop it.

**Tests.** `TestKnownBugStopWhileALogIsInMemoryShutsTheInbox`.

**Notes.** If a node with no reserve left stops just after an SOS has taken the last room on a full disk, its inbox can be shut until a resume. [The full account](../stop-while-log-in-memory.md). With any reserve to speak of, the keys are now written first.
