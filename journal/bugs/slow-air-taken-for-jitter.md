# A queue on very slow air was taken for jitter

**Found by** a tester, which was a model, on real nodes (`slow_air`). No release has it: it came with [the fix for jitter](jitter-stalls-catch-up.md).
Fourteen laptops shared one channel of 400 kbit/s, and a boat brought 300 SOS. Live SOS then took up to 42 s, where `8177236a` took 21 to 28.

**Cause.** A mesh that sends under 47 KB a second counted as too idle to fill any air. Here that filled it, so nodes excused up to 2 s of their own queue, and the air had no price.

**Fix.** While messages are on their way, a node excuses more than 400 ms only if it saw as much without them. The script's slowest SOS then took 22 to 29 s in five runs, and 33 in a sixth.

**Test.** `TestQueueOfAFewMessagesOnVerySlowAirHasAPrice` had no price without the fix.

**Not taken.** With a bound of 750 ms it took 31 and 34 s. To learn no jitter at all beside messages was no better than 400 ms.

**Cost.** Jitter of over about 270 ms has a price until the mesh has been without messages for a while.

**What is left.** On such air an idle mesh's own heartbeats come in waves, and most nodes excuse 150 to 260 ms for them, by a log of one run (`TestKnownBugWavesOfAnIdleMeshOnVerySlowAirPassForJitter`).
The script is near the 30 s with every build. These runs were on a machine with a load of 80 to 250, and the last row's were not beside the others.

| build | runs with an SOS over 30 s |
| --- | --- |
| `8177236a` | 5 of 22 |
| `050a0593` | 7 of 22 |
| that, with no jitter excused | none of 10 |
| that, with none excused for five minutes after a queue twice as long as the jitter (not kept) | 7 of 12 |

So the excuse may cost about 2 s there, but these runs do not prove it.
