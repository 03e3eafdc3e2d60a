# A surrounded phone waits

**Status.** Open: abuse

**For users.** Several hostile neighbours can cut a phone off until the next message is sent.

**Tests.** `TestKnownBugSurroundedPhoneDoesNotCallOneThatGotAMessageLate`.

**Notes.** [A surrounded phone](../surrounded-among-few.md) waits for the next message, if the honest ones that it meets late have restarted, or got the last message late themselves. Their marks are often of messages that the node has and cannot find by a mark.
