# A duplicate's plea left its row resolved

**Found by** a model tester, with `duplicates_plea_leaves_row_resolved`.

**Cause and fix.** Any claim on any member took the row. A crew's `resolved` now goes to each member that it saw. One function, `takenUntil`, takes a group if somebody is coming, or if every open member is said to be resolved. Rows, Not taken, jobs and metrics use it. Comparing times of arrival was considered, and would miss a plea that crossed the claim.

**Test.** `TestRandomActsOnJoinedCalls`, a seeded model of acts on groups by several devices with retries, and `TestADuplicatesPleaUndoesAJobThatWasDone`. **Cost.** One message for each member. After `resolved` from an earlier release, a joined row needs the desk.
