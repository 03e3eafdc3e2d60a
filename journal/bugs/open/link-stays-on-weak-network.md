# A link stays on the weak network

**Status.** Open: late

**For users.** Two machines that share a weak network and a good one can stay on the weak one. Disconnect one from it.

**Tests.** `TestKnownBugDialStaysOnTheWeakerOfTwoPaths`.

**Notes.** [Two nodes that share a weak network and a good one](../stays-on-weak-path.md) stay on the weak one. One attempt missed a cable that was put back, and trusted forged beacons.
