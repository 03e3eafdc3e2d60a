# Setting a stopped desk's clock ends its orders

**Status.** Open: wrong

**For users.** Setting a slow desk's clock while its node is stopped ends its orders if the machine also boots again, or is not Linux, unless it hears the same other nodes before and after. Set it while the node runs, or give the orders again.

**Tests.** `TestKnownBugSettingAStoppedDesksClockEndsItsOrder`.

**Notes.** [Fixed otherwise](../setting-desks-clock-ends-order.md). After a reboot nothing tells this from a day's stop.
