# A desk's own old order was not marked, though its spare could have withdrawn it

**Found by** a model tester.

**How it showed.** Five withdrawn orders stood on the full desk that had sent them, unmarked.

**Cause.** A node's own notices were never `partial`, since it keeps all that it says. But keys of one name share their topics.

**Fix.** They are marked if another key has the node's name.

**Test.** `TestADesksOwnOldNoticeIsMarkedIfAnotherDeskCouldWithdrawIt`.

**Cost.** None.
