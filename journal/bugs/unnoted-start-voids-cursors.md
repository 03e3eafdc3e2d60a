# One start on a full disk voided the cursors of the killed run before it

**Found by** a tester, a model, on a full ext4. It came with [another fix](unnoted-start-accepts-cursor.md), and was in no release. A node was killed, saved one SOS on a full disk, and was killed again.
Followers then began again with no restore. If the first run was the folder's first, its messages got unchecked cursors for good, and after a later restore a reader missed 79 of 200 SOS in silence.

**Cause.** Records of a run that was not noted yet looked like an earlier release's. After those, the notes hold only as far as their witness, which a killed run leaves at its start.

**Fix.** They have a flag of their own, as do those that a start takes back before it notes its run. The next start keeps the runs before the last row of such records, and begins a checked one there.

**Test.** `TestAStartThatCouldNotBeNotedLeavesTheCursorsOfTheKilledRunBeforeIt`. The tester's script passes.

**Cost.** A new flag of an arrival, 16, which earlier releases ignore. That next start reads the row backwards.

**Test today.** `TestCursorsAreCheckedRightlyAfterAStartThatTookNoWrites`. The tests that are named above are gone.
