# On a busy machine, a LAN dial over a long path could end before it tried smaller segments

**Found by** a model that paused test processes at random. `TestProbeAfterASlowConnectionLeavesTimeForTheNextAttempt` failed in 1 of 17 runs of its package.

**Cause.** A probe lasts up to 6.9 s, and its dial 7 to 8 s, by where the ticks fall. With a tick just after the connection, a delay of 0.1 s let the dial end first. The node then had to dial again.

**Fix.** The dial is renewed halfway through the longest probe. The probe's own limit is as it was.

**Test.** The same test, unchanged. With its process paused once over the connection and once over the probe's end, it failed in 30 of 40 runs before, and in none of 40 after. One pause alone, my first guess, did not show it.

**Cost.** If the far end hangs up late in a probe, its other addresses get up to 3.5 s more.
