# A check-in that had waited called a crew back after her rescue

**Found by** a model tester (`late_check_in_undoes_resolved`). It came with [the plea that follows an overtaken check-in](waiting-check-in-overtaken.md), and no release has it.

**Cause.** The page sent that plea however long the check-in had waited, and a plea undoes a crew's "resolved".

**Fix.** The page first asks how her call stands, and sends nothing if someone has called it resolved.

**Test.** `TestACheckInThatWaitedUntilAfterHerRescueCallsNobodyBack`, which failed without it. The earlier test now also waits for that answer.

**Cost.** The plea goes one request later. A "resolved" that has not reached her node yet is still undone, as by any plea.
