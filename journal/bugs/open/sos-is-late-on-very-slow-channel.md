# An SOS is late on a very slow channel

**Status.** Open: late

**For users.** On a shared channel of 400 kbit/s, an SOS can be a few seconds late beside a catch-up.

**Tests.** `TestKnownBugWavesOfAnIdleMeshOnVerySlowAirPassForJitter`, for a likely cause.

**Notes.** On a shared channel of 400 kbit/s, [an SOS beside a catch-up](../slow-air-taken-for-jitter.md) takes just over 30 s in a third of runs, and in a quarter at `8177236a`. One attempt gained nothing.
