# Unreadable files pile up

**Status.** Open: disk

**For users.** Files that cannot be read can take a tiny folder past its limit for a few seconds.

**Tests.** `TestKnownBugFilesOfSendersPileUpWhileNoneCanBeRead`.

**Notes.** While no `sent` file can be read, they take a tiny folder past its limit in blocks, for five seconds. [Fixed for one dead file](../dead-file-of-senders.md).
