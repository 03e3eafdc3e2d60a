# Slow syncs make full relays late

**Status.** Open: late

**For users.** Old messages can cross full relays late on a slow disk.

**Tests.** None.

**Notes.** [Slow syncs](../starved-catch-up-is-late.md) broke reach with CPU to spare, at `b099ad5`. The cause is not known. A simulated chain of two forgetful relays, with syncs of 100 and 400 ms, was level in 6 s.
