# A call continued after a wipe is two rows

**Status.** Open: wrong

**For users.** A call from before its node was wiped, and the one that continues it, are two rows at the desk. The card says so: join them there.

**Tests.** `TestKnownBugACallFromBeforeAWipeAndTheOneThatContinuesItAreTwoRows`.

**Notes.** [A stranger could send the same bytes](../lost-call-continued-makes-two.md).
