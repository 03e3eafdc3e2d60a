# A node that is restored on a slow clock takes itself for a copy (open)

A tester, which was a model, found it at `8177236a` with the script `slow_clock_restore_takes_new_key`. Five minutes slow, and restored within those minutes of its last send, it took a new key. Its residents could not cancel the calls made since the backup.

**Cause.** Its own last message is dated after its start, and so passes for a running copy's.

**Fix.** None yet. To ignore messages from the future would leave those dated between the start and their arrival. Left to try: count only a message that comes live, and not by catch-up.

**Test.** `TestKnownBugRestoredNodeWithASlowClockTakesItselfForACopy`.

[The fix for copied stations](cloned-station-keeps-key.md) has widened this to stations, whose first report used to settle the key (`restored_station_loses_key`). That fix stays, since its bug needed no wrong clock.
