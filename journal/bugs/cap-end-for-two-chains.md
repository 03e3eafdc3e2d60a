# A Cancel for two first alerts left the update of one standing

**Found by** a model tester. The sender referred only to first alerts, and one Cancel ended two chains. The command exited 1. This came with [the rework of chains](cap-other-branch-ends-order.md).

**Cause.** Any reference outside the update's own chain was taken to show that the sender lists more than first alerts.

**Fix.** Only one that is unread, or that itself refers to another, shows that.

**Test.** `TestSequencesThatReferOnlyToTheFirstAlert`, to which the story has moved from `TestAnOrderThatMayHaveEndedStandsAndIsNamed`. [Generated chains](cap-outdated-stands.md) went from 0 of 40 right to 40.

**Cost.** Such a Cancel ends an update of either alert in its areas, whatever its event, as one that refers to a single first alert does.

**Test today.** `TestAnEndForTwoAlertsEndsOnlyWhatItNames`. The order in doubt now stands, and the desk is asked. The tests that are named above are gone.
