# At round trips of 1 to 2.2 s a burst throttled a sound link to 9 kbit/s

**Found by** a tester, a model, on real nodes: a relay with an uplink of 2 s and no loss, 300 statuses, and then 10 SOS a second. In 6 of 12 meshes most SOS were late, by over a minute. `a28b1ab` has it too. Only BBR could be tried.

**Cause.** [The earlier fix](long-trip-drops.md) let TCP wait out a round trip only beyond 2.2 s, where links had been seen to drop. Below that it still repeated packets that were not lost, and BBR took those for the work of a policer.

**Fix.** The threshold is gone. The limit is a round trip and a quarter, or 1 s if that is more.

**Test.** `TestNeitherEndOfAPathOfOverASecondRepeatsAPacketWithinItsRoundTrip`. With the tester's script, 4 of 10 meshes were late before and none after, when the worst SOS took 6 s.

**Cost.** A link that was made behind a queue of over 0.8 s keeps the longer limit, so a run of losses can drop it sooner. A path that grows that long later keeps the short limit, and so still has this bug until its link is made again.
