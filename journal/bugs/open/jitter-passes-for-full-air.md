# Jitter passes for full air

**Status.** Open: late

**For users.** A link can stay slow under jitter that is slight, or that began while the mesh was busy.

**Tests.** `TestKnownBugJitterThatBeginsInABusyMeshHasAPrice`.

**Notes.** [Jitter](../jitter-stalls-catch-up.md) that is slight, or begins while the mesh is busy, is taken for full air. One attempt passed that test, and gained little on real nodes.
