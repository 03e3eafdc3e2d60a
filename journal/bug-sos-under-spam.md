# An honest SOS under a long flood of spam is late, or does not arrive (open)

**Test.** `TestHonestSOSAreOnTimeUnderALongFloodOfSpam`: ten phones at 0.25 Mbit/s, and a flooder with seven links. Its world fails on 40 seeds of 40, and about half of the SOS never cross the flooder's neighbourhood while the flood lasts.
The test village under `spam:1` breaks reach on 3 of seeds 1 to 15 at `e3c66b8`.

**Cause,** from a model's trace of each link's share and queue.

- The flooder gives each link a seventh of its radio. A phone that relays cannot take in much over a third of its own, so the 35% that starts the marking is reached late or never. Its memory is 16 s at that rate.
- Until then honest links relay the spam unmarked, at the same share as the flooder's. So they are blamed with it, and the honest SOS on them are marked for good.
- A marked SOS that has waited 30 s is old, and waits behind an endless backlog that is dated ahead.
- Beyond the bottleneck only a trickle comes, so phones there take the mark off. What flows back has their links blamed again.

**What failed,** on 20 seeds. Breaches are summed.

| change | seeds that fail | breaches |
| --- | --- | --- |
| none | 20 | about 1,750 |
| marked traffic counts toward the threshold | 20 | 1,503 |
| and a quarter of the memory | 19 | 259 |
| and an eighth of the memory, with a threshold of 25% | 8 | 76 |
| and the mark stays on down to 2% of a radio | 7 | 57 |

None was kept. The short memory, which does the good, is one that an honest burst on a slow radio also fills, and the changes without it left the village no better (4 of 15).

**Left to try.** A relay of an honest wave looks just like a flooder until the wave ends, so some honest SOS will be marked. Make that recoverable: a phone that holds an SOS unmarked announces it as fresh again once it sees a flood, and one that
is told so by a link that it does not blame takes the mark off and passes that on.
