# A throttled phone lacks status

**Status.** Open: late

**For users.** A phone with under about 1% of a server's core lacks status for a minute or more at the peak.

**Tests.** `TestKnownBugPhoneThatCannotKeepUpLacksStatusForAMinute`.

**Notes.** [A phone with under about 1% of a core](../../design/slow-phones.md) lacks status for a minute or more at the peak. It cannot check 200 a second, and the mesh does not wait for it, as for a very slow radio.
