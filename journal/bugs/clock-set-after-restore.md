# A restored node gave up its key once its clock was set

**Found by** a model tester (`clock_set_after_restore_takes_new_key`).

**Cause.** It dated its start by the slow clock, so its own later messages seemed to be a running copy's.

**Fix.** It also dates its start by the present clock, less the time for which it has run.

**Test.** `TestRestoredNodeWhoseClockIsSetAfterItsStartKeepsItsKey`, which failed without the fix.

**Cost.** A machine that has slept does not count that time, so it misses a copy's messages from as long after its start. It notices the next.
