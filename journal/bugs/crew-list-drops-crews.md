# Crews that had gone home pushed others off the list

**Found by** a model tester (`crew_list_drops_crews`). Of 60 on duty among 3,000, a third were missing.

**Cause.** The list took the first 2,000 by id.

**Fix.** It takes first those with jobs, then those on duty, the latest heard first.

**Test.** `TestCrewsThatHaveGoneHomePushOutNoOther`, which failed before.

**Cost.** A list reads every crew, and not only 2,000.
