# A station with a fast clock was silent since 1970

**Found by** a model tester (`fast_station_is_silent_for_decades`). Its word had come in a catch-up.

**Cause.** A word from the future was taken to be from long ago.

**Fix.** It goes by its arrival. So does a crew's.

**Test.** `TestALateWordFromAFastClockIsNotSilence`, which failed before.

**Cost.** If that station has died meanwhile, it shows only after two more periods.
