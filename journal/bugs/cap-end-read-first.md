# An end that was read first stopped every alert that it referred to

**Found by** a model tester. It is the part of [an earlier find](cap-end-of-two-alerts.md) that was left open.

**How it showed.** A Cancel for Ash referred to Ash's alert and to Birch's. Unless Ash's was read before it, Birch's order was withdrawn or never sent, with exit code 0.

**Cause.** An end that names no known area is taken to mean all of them in other words. That was decided while some of its alerts were unread.

**Fix.** Its record lists the alerts that it refers to. They stand until the last has been read or replaced, and that reading settles it, in any order.

**Test.** `TestSequencesComeToTheSameInAnyOrder` (the rows on an end for two or three), `TestAnEndThatMayMeanAnUnreadAlertIsAFailure`.

**Cost.** If a Cancel words its area otherwise, and the desk never gets one of its alerts, the others stay in force and the command exits with 1. Before, they ended. A standing order
that the desk is told about was judged better than one lost in silence.

**Test today.** `TestNoticesAreThoseOfAPlainModelHoweverAlertsAreRead`. It reads generated alerts shuffled, interrupted, at once and again, some from wrong clocks. The tests that are named above are gone.
