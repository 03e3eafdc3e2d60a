# A surge is late behind a throttled phone

**Status.** Open: late

**For users.** A phone with under about 1% of a server's core gets SOS a few seconds late at the peak. If it is the only way and SOS alone nearly fill it, a surge's first status is late for all beyond it. Add a second way in.

**Tests.** `TestKnownBugSurgeIsLateBehindAThrottledPhoneThatSOSNearlyFill`.

**Notes.** [A throttled phone](../../design/slow-phones.md) that is the only way, and that SOS alone nearly fill, makes a surge's first status late for all beyond it. At 0.6% of a core, SOS take [2 to 3.6 s](../../design/slow-relays.md#a-starved-leaf) at p99. It learns its rate only from a queue, and by then seconds of the surge are saved. The SOS have no test, since the simulator has no seals or collections.
