# An honest SOS under a long flood of spam is late, and in a large mesh may not arrive (open)

**Test.** `TestKnownBugHonestSOSCanBeLateUnderALongFloodOfSpam`: ten phones at 0.25 Mbit/s, and a flooder with seven links. Its world failed on every seed, and about half of the SOS never crossed the flooder's neighbourhood while the flood lasted.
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

None was enough. A trace of the last showed where the rest waited: each had been marked in the flood's first seconds, on an honest link that was relaying its start, and then stood in the flood's queue until it was old.
Its origin, one or two hops away, still held it unmarked.

**Fix.** The last row, and a way back. During a flood a node announces again, every 3 s and on at most a fiftieth of its radio, the fresh SOS that it holds unmarked. One that hears that on a link which it does not blame takes the mark off, and passes the word on.
The message then counts against that link, so a flooder gains nothing by marking its spam and then vouching for it.

| change | seeds that fail |
| --- | --- |
| none | 60 of 60, with 44 to 134 breaches each |
| the way back, with the old memory and threshold | 12 of 12 |
| the last row of the table above | 4 of 12 |
| both | 9 of 60, with 31 breaches in all |

**What I got wrong.** I landed that for every flood, since 1,104 random worlds were no worse. But an honest burst on a slow radio was then marked too: on eight draws, [plain world 700044](late-worlds.md) went from 1,449 breaches to 8,154.
So all of it now waits for a sign that no honest wave gives: fresh SOS under more than two keys for each phone of the mesh. That world is then as it was, breach for breach.
The wait costs a few seconds of unmarked spam: 20 seeds of 60 fail, with 132 breaches in all, from about 5,200.

**Tests.** `TestLongFloodOfSpamDoesNotBuryHonestSOS`, `TestMarkComesOffOnTheWordOfALinkThatIsNotBlamed` and `TestHonestBurstOnASlowRadioIsNoFlood`.

**Cost.** No change of format. A mesh of up to 250 phones counts the origins of fresh SOS.

**Short calls.** A later trace showed honest links blamed all through the flood, and honest SOS pulled behind forty others. An SOS that is under half as long as the last few now goes unmarked and on every link, within a thirtieth of the radio.

| change | draws that are late, of 60 |
| --- | --- |
| none | 16, by up to 31 s |
| queues share their rounds by bytes | 13 |
| and a short SOS is pushed on a swamped link (not kept) | 11 |
| rounds by bytes, and short calls on every link | 2, by under 2 s |

With `spam-small` in that world, which this cannot help, 5 of 9 draws are late, by up to 35 s.

**A false alarm.** A piece that had just broken off compared its mesh's honest callers with its own size, took them for spam, and distrusted its parents for a minute. It now goes by the most phones of the last minute or two.

**Few keys.** Under four keys the first world was late on 7 draws of 40, and in 4 of them SOS never came. So there is a second sign of spam: for 8 s, fresh SOS take over a quarter of the radio, and come faster than one from every phone in 8 s.
Those draws are now late once, and all arrive (`TestSpamUnderFewKeysDoesNotBuryHonestSOS`). It needs no count of keys, so it also serves a large mesh on a fast radio. An honest flood that fast and long is marked too.

**What failed.** The share alone, for 5 to 20 s, which would also cover a large mesh on a slow radio. Each world ran once.

| sign | spam among 270 phones, or under few keys | honest SOS that fill `phone-sos` |
| --- | --- | --- |
| 25% for 10 s | all 7 on time | 38 breaches |
| the same, and the link stays a way to the root | 2 of 4 never came | on time, with a p99 of 14 s for 10.5 |
| 30% for 5 s | all 4 on time | 548 breaches |
| 35% for 10 s | 3 of 13 late, or never came | as before |

A load that only just fits looks like one that only just does not.

**Late, and not lost.** A draw that ends with an SOS still owed is run on for five minutes with the flooder off, and its test fails unless all have come.

**Left over.** The first test now tries seeds until one is late. Nothing has changed for a mesh of over 250 phones on a slow radio (`TestKnownBugSpamBuriesHonestSOSInALargeMeshOnASlowRadio`), or for a flooder that overstates the mesh's size.
Phones of earlier releases neither announce again nor take a mark off on such word.
