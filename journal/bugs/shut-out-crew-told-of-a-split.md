# A crew whose token had changed was told of a split that never happened

**Found by** a model tester (`shut_out_crew_told_parted`).

**Cause.** For a job on its own report the page took the resident's view of the call, which has no duplicates.

**Fix.** It adds the job and the duplicates that it has kept.

**Test.** `TestACrewWhoseTokenIsChangedHearsOfNoSplitOnItsOwnReport`, which failed without it.
