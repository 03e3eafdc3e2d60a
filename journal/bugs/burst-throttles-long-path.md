# At round trips of 1 to 2.2 s a burst throttled a sound link to 9 kbit/s

**Found by** a tester, a model, on real nodes: a relay with an uplink of 2 s and no loss, 300 statuses, and then 10 SOS a second. In 6 of 12 meshes most SOS were late, by over a minute. `a28b1ab` has it too. Only BBR could be tried.

**Cause.** [The earlier fix](long-trip-drops.md) let TCP wait out a round trip only beyond 2.2 s, where links had been seen to drop. Below that it still repeated packets that were not lost, and BBR took those for the work of a policer.

**Fix.** The threshold is gone. The limit is a round trip and a quarter, or 1 s if that is more.

**Test.** `TestNeitherEndOfAPathOfOverASecondRepeatsAPacketWithinItsRoundTrip`. With the tester's script, 4 of 10 meshes were late before and none after, when the worst SOS took 6 s.

## A path that grows long after its link was made

The limit was set once, so such a link kept the short one. Now each end fits it again when bytes come, at most once a second, so it also falls again.

Two real nodes, whose round trip grew from 20 ms to 2 or 2.5 s within 30 s. Then one sent 300 statuses of 1,000 bytes at once, and 400 SOS at 10 a second. Twelve runs each:

| the limit, or 1 s if that is more | links dropped | TCP timeouts | worst SOS | runs with late status |
| --- | --- | --- | --- | --- |
| Set once (`1bdd30c8`) | 9 | 207 | 30.8 s | 9 |
| The kernel's mean, plus its deviation or a quarter | 0 | 20 | 13.0 s | 9 |
| The mean plus the deviation, and a quarter more (chosen) | 0 | 3 | 8.6 s | 8 |

The mean takes in an eighth of each sample, so it lags. The deviation is about that lag, so the second row has no margin: in twelve earlier runs it once left 168 SOS late.

**Test.** `TestPathThatGrowsLongRepeatsNoPacketWithinItsRoundTrip`.

**Cost.** Two system calls a second for each link that hears anything. Five idle nodes had a fifth more context switches, in one run with wires and one with batteries. With 5% loss at 1.5 and 2.7 s, 24 runs had 62 drops and 6 late runs before, and 64 and 5 after. Behind [a weak port](../design/lan-radio.md#a-weak-port), the worst SOS of six runs took 9.3 s before and 10.0 s after.

**Left.** The burst's status was as late as before, and new links dropped after a jump. Those are [two more](idle-path-grows-long.md) [bugs](new-link-on-long-path-drops.md).
