# After `restore --other-node`, a crew lost its jobs

**Open.** **Found by** a model tester, with `other_node_orphans_crew`. Its turning back is saved, and it still counts as coming. A resident's check-in also stands during his later SOS.

**Cause.** A crew and a phone are named by the node's key and a device, and only a caller's words are signed with a former key. A fix must sign with that for each device that has signed on, claimed or checked in under it, and list its jobs by it. Not attempted.

**Test.** `TestKnownBugACrewCannotTurnBackOnceItsNodeHasAnotherKey`.
