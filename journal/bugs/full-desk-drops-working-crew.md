# A full desk dropped a crew that had a job

**Found by** a model tester (`full_desk_drops_working_crew`). `unassign` could not name it.

**Cause.** The list of crews came from their sign-ons, which a full node gives up.

**Fix.** It also comes from assignments, which carry the name.

**Test.** `TestACrewWithAJobOutlastsItsSignOn`, which failed before.

**Cost.** One more entry in the index for each assignment.
