# A station with a slow clock was called silent

**Found by** a model tester (`slow_station_is_called_silent`). Its word of a minute ago had come in a catch-up.

**Cause.** Such a word was dated by the station's clock.

**Fix.** The latest word that was heard live shows how slow that is.

**Test.** `TestALateWordFromASlowClockIsNotSilence`, which failed before.
