# A sound link dropped about once a minute at a round trip of 2.5 to 3 s

**Found by** a model tester, on two idle real nodes and a path with no loss. Each drop cost 15 to 22 s.

**Cause.** The radio lets TCP wait at most 1 s to repeat a packet, for the sake of weak, full paths. That is less than such a round trip, so TCP timed out with nothing lost, and stalled until the link was taken for dead.

**Fix.** Each end reads the kernel's round trip after the probe, and the limit becomes a quarter more than that (`fitRetries`). At first that held only beyond 2.2 s, the longest at which the tester saw no drop, which [was not enough](burst-throttles-long-path.md).

| real pair, one run each unless counted | before | after |
| --- | --- | --- |
| drops in 130 s, idle, at 2.5 to 2.9 s | 1 in each of 2 runs | none in 5 |
| the same at 2.9 s with 5% loss | 3 and 2 | 2 and 2 |
| late, of 1,000 messages at 20 a second and 2.7 s | 106 | 0 |

**Test.** `TestNeitherEndOfALongPathRepeatsAPacketWithinItsRoundTrip`, over a tunnel that delays packets. It needs root and Linux 6.15.

**Cost.** An end that runs an earlier release keeps the short limit. So did a path that became slow later, until [the limit followed the round trip](burst-throttles-long-path.md#a-path-that-grows-long-after-its-link-was-made).
