# A small node listed withdrawn check-ins after a catch-up

**Found by** a model tester (`small_node_behind_catch_up_lists_withdrawn_safe`): about 30 of 40, and 39 of 40 whose senders had since called for help.

**Cause.** SOS come first in a catch-up, so the withdrawal or the call had been given up when its check-in came. Check-ins had no doubt, as calls have.

**Fix.** A node that has given up messages leaves out another's check-in that came late, and is dated before `sos_kept_since`.

**Test.** `TestALateCheckInIsNotFoundIfItsWithdrawalMayHaveGone`.

**Cost.** Such a node also leaves out true ones of that age, as if it had given them up.
