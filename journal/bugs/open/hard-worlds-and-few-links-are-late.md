# Hard worlds and few links are late

**Status.** Open: late

**For users.** A phone with under four links can miss the 30 s. So can a few simulated meshes with overload or unequal radios.

**Tests.** `TestKnownBugSomeHardWorldsAreLateOnMostDraws`, `TestKnownBugPhonesWithUnderFourLinksAreLate`.

**Notes.** [Worlds `overload` 7280 and `unequal` 7245](../../design/plentiful-air.md) are late on some of their draws. A phone with under four links can miss the 30 s, as in [five plain worlds](../late-worlds.md#five-worlds-of-two-links).
