# After a desk's clock was set, its update arrived expired at earlier releases

**Found by** a model tester (`update_after_clock_is_set_unseen_at_old_node`). A regression from [keeping orders when a clock is set](setting-desks-clock-ends-order.md), never released.

**Cause.** The order now still stood at the desk, so an update kept its end, by the old clock, and added a lag. `8177236a` knows no lag. Before, the desk took the order for expired, and gave the update no end.

**Fix.** If the desk's own clock set the end, and has been put forward since, an update gives that end by the new clock.

**Test.** `TestAnUpdateAfterTheDesksClockIsSetHasItsEndByTheNewClock`.

**Cost.** If the new clock is fast, the order lasts that much too long, like any that it gives.
