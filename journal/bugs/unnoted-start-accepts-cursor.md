# After a restore onto a full disk, a cursor of the abandoned history passed

**Found by** a tester, a model, on a full ext4. After room was made and the node was killed, a reader got 99 of 200 new SOS and no `restarted`.

**Cause.** The start could not write `runs`, and nothing tried again before a clean stop. Its records still said that their run was noted, so they counted as the backup's last run.

**Fix.** Each sync tries the note again, and records [say so](unnoted-start-voids-cursors.md) until it is written. A retry alone was not enough: the log has claimed room that `runs` has not.

**Test.** `TestACursorOfTheAbandonedCourseIsRefusedThoughAStartCouldNotBeNoted`, with and without room.

**Cost.** One failed write for each sync while the disk stays full. If the node is killed meanwhile, readers who have got into that run begin again, and are told.

**Test today.** `TestCursorsAreCheckedRightlyAfterAStartThatTookNoWrites`. The tests that are named above are gone.
