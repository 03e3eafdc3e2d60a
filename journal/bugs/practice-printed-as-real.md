# `history` and `inbox` printed practice as a real SOS

**Found by** a model tester (`history_prints_practice_as_real`).

**Cause.** The line left out the mark. It also called a reopening a withdrawal.

**Fix.** It says `PRACTICE`, and `reopen`.

**Test.** `TestPracticeAndAReopeningArePrintedAsSuch`.

**Cost.** None.
