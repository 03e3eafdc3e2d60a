# After `restore --other-node`, a crew lost its jobs

**Found by** a model tester, with `other_node_orphans_crew`. Its turning back was saved, and it still counted as coming. A resident's check-in also stood during his later SOS.

**Cause.** A crew and a phone are named by the node's key and a device, and only a caller's words were signed with a former key.

**Fix.** A crew's word names an earlier one of its own in `after`, and the node signs both alike, so readers of every release see one crew. A guest stays the crew that she signed on as. A guest who calls for help has her check-ins under a former key withdrawn.

**Tests.** `TestACrewTurnsBackOnceItsNodeHasAnotherKey`, `TestAGuestStaysOneCrewOnceItsNodeHasAnotherKey`, `TestAGuestWhoCallsIsNotSafeUnderHerNodesFormerKey`.

**Cost.** 43 bytes in each such word. That check-in does not come back when her call ends.

**A program's crew** did not see its other jobs. A node also gets a former key by parting from a copy of its folder, which may run the same program, and the two must not be one crew (`TestACopysProgramDoesNotTurnTheOriginalsBack`). So the restore now names the key's file after the key that succeeds it. While the node has that one, a program stays the crew that its own folder signed on as (`TestAProgramsCrewKeepsItsJobsOnceARestoreHasGivenItsNodeAnotherKey`, `TestAKeyThatARestoreReplacedIsSucceededUntilTheFolderIsCopied`). `Status.Succeeded` is new. A restore by an earlier release left no such mark.
