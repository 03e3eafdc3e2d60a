# Overloaded hubs are late

**Status.** Open: late

**For users.** In an overloaded mesh that hangs on hubs, messages can be late, SOS too. All arrive.

**Tests.** `TestKnownBugOverloadedHubsHoldStatusUp`.

**Notes.** [Overloaded world 9300013](../../design/slow-radios.md), of hubs, breaks reach on 5 draws of 32, mostly a few times. At `d15e774e` 16 did. The mesh is in small pieces for 20 s, and what they save then crosses the turns all at once.
