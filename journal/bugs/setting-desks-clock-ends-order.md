# Setting a slow desk's clock ends its order (open)

**Found by** a model tester (`setting_desks_clock_expires_its_order`). A desk that was a day behind gave an order for 6 hours, and its clock was then set. The order had expired at the desk, and at a station that had been away. A linked shelter kept it.

**Cause.** The desk does not notice that its clock has stepped forward, and other nodes keep only a desk's latest lag.

**Left to try.** Notice the step while the node runs, by its monotonic clock, and renew the orders in force. No fix was tried.

**Test.** `TestKnownBugSettingASlowDesksClockEndsItsOrder`, for the desk.
