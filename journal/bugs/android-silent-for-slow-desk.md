# The Android app made no sound for a slow desk's order

**Found by** a model tester, by reading the fix for [slow desks](slow-desk-order-arrives-expired.md).

**Cause.** Its notifications still went by the end as the desk's clock gave it.

**Fix.** They go by the moved end, like the lists.

**Test.** `TestASlowDesksOrderSounds`.

**Cost.** None.
