# An all-clear from a fast clock withdrew the order that followed it

**Found by** a model tester, attacking [the fix for chains](cap-order-outlasts-end.md), which widened it. The all-clear was dated 10 minutes fast. It ended a new order that referred to it, or took its areas out of one that referred only to the first alert.

**Cause.** Alerts of one chain were ordered by their dates alone.

**Fix.** [References decide](cap-other-branch-ends-order.md) wherever there are any. If neither alert refers to the other, one ends the other only if the dates, the order of first reading and the desk's clock all agree, and it is an end
or about the same event (`internal/capxml/rival.go`). Otherwise both stand, and the command fails with the cause. So it does if the later one also refers to an end of that kind, which a model tester found to be silent at first.

**Weighed.** No clocks at all. Every alert of a sender that names only its first would then fail, and its all-clears would lift nothing, which all releases have done in plain use.

**What has no fix.** A fast alert that is also read after the later one, once its date has passed. The desk then has just what it has from a right clock, read in order. `TestAFastClocksEndThatIsReadLateLeavesALaterOrder` is expected to fail.

**Tests.** `TestAFastClocksAlertEndsNoneThatRefersToIt`, `TestAFastClocksAllClearLeavesALaterOrderThatDoesNotReferToIt`, `TestSequencesThatReferOnlyToTheFirstAlert`.

**Cost.** Such a sender's alerts used to come to the same in any order. Read out of order, an outdated one now stands, with exit code 1: that is the very input of this bug. So it does if an update changes its `event`. [That is open](cap-outdated-stands.md).

**Test today.** `TestNoticesAreThoseOfAPlainModelHoweverAlertsAreRead`. It reads generated alerts shuffled, interrupted, at once and again, some from wrong clocks. The tests that are named above are gone.
