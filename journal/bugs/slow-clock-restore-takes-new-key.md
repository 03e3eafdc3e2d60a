# A node that was restored on a slow clock took itself for a copy

A tester, which was a model, found it at `8177236a` with the script `slow_clock_restore_takes_new_key`. Five minutes slow, and restored within those minutes of its last send, it took a new key. Its residents could not cancel the calls made since the backup. [The fix for copied stations](cloned-station-keeps-key.md) had widened this to stations (`restored_station_loses_key`).

**Cause.** Its own last message was dated after its start, and so passed for a running copy's. That compared two machines' clocks.

**Fix.** The message's age, which links carry and which rests on no clock, must also put it after the start. Where the age is no longer known, a date that is still ahead shows nothing.

**Test.** `TestRestoredNodeWithASlowClockKeepsItsKey`, whose three cases failed without the fix. Both scripts now pass.

**What is forced.** If the node gets its first link only after its slow clock has passed the message's date, nothing tells that message from a copy's. It keeps the old key as a former one.

**Cost.** A copy whose clock is slow too is noticed at the other's next live message, and not in a catch-up.
