# One admission for every medium

[Credit](credit.md) first ruled only shared air, lines and processors. Now it rules the phones' own radios too, and [the fair rate](admission.md) is gone.
A model ran all the trials, in `sim`. Times are seconds. [The manual](../../docs/engineer/protocol.md#credit) has the rules as they are.

## The problems

1. After the boats' step, status in `tidewater-air` waited 12 s for credit though the air had room, and 4.8% was refused.
2. There were two admissions, and rules by the mesh's size chose between them.
3. Among 1,576 phones, `far-crowd` broke reach on two seeds of three.

## The design

- **One gauge.** The radios' room is gauged as the air's is, from a guess that they are sure to carry. It has no price, and a delay counts for more beside many SOS.
- **A lot on the radios.** Claims go four hops on Bluetooth, and a pool has 128 phones. So a status goes unasked by a chance, which is 1 until too much is heard.
  That is safe only where the room is under what the place carries, so that an overload is heard. Shared air and narrow places have no lot.
- **One brake.** Every node runs a queue in its head, which fills with what it hears and drains at the room. That shuts the lot, and stops purses from stretching.
- **Dry purses stretch.** Shares by use take 30 s to move in the valley. A dry purse now takes up to eight times its part of the unused room, and grows by e in 4 s on shared air.
- **Untried air has more room, and grows more slowly:** 2.75 times a mean over 12 s, for twice one over 4. A step needs the first, and a far crowd the second.
- **A crowd is believed by a count.** The tree already counted the phones that cannot afford side lanes. A sixteenth of the mesh, and 32, must be such.
  Among 1,700 phones with mixed radios and no shared air, 22 were.
- **The radios are slow to be called full.** A delay there often passes, so a status may wait 26 s until the lot has been shut for a while.

## Each step

*Far* is `far-crowd` 1, cut to 100 s. *Jump* is 700 phones on three channels at 40 a second, which are then offered 400 more for 18 s. Cells are the spread's p99, for one run or a few.

| change | world | before | after |
| --- | --- | --- | --- |
| The floor is a crowd's once the count bears the word out. It was a fiftieth of a radio, which is more than a crowd carries | Far | 28.5 | 17.8 |
| The mean is over 6 s more on untried air | Far | 17.8 | 5.9 |
| | Jump, against the first build of credit | 14 to 19 | 12 to 14 |
| Three times that mean, over 8 s more | Jump | 12 to 14 | **30 to 36, reach broken** |
| A mesh is idle under a third of its room, and not half | Jump | 31 to 34 | 21 |
| Purses stretch by e in 4 s, and not 1.5 | Jump | 23 to 27 | 21 |
| 2.75 times, with purses of 2.5 s (**kept**) | Jump | 21 | 17 to 20 |
| A delay counts for more beside SOS | `phone-surge` 1 to 3, seeds that broke reach | 1 | 0 |
| Status waits for what four tenths of a radio could take, until a trouble has lasted | 69 plain random worlds, refused; the fair rate had 563 | 1,086 | 394 to 629 |
| Where links take turns, a piece has a third of the room | 78 overloaded worlds, that broke reach | 3 | 0 or 1 |
| Calm radios are tried a quarter beyond their measure | `TestLongFatPathIsFilled`, draws of 40 over 3 s | 13 | 4 |
| A purse in a full mesh saves up before it overdraws | `overload` 3, draws of 10 that broke reach | 6 | **3**; the fair rate broke none of 16 |
| What is lent to a burst at the end of its wait counts every origin that may have such a line | `buffers` 1015 and 1046, which have hubs, draws that broke reach | 10 of 10 | none of 12 |

## Where it stands

*Before* is `a5c5da7a`. Seeds from 501 were not tuned on, and ran at `8f74285b` or `b6749eb7`. The latter also has a better choice of links on shared air. The referee judged those runs at every tenth phone, and so saw one of their five breaches.
Other rows ran a few small changes earlier. Figures are the spread's p99, over all phones.

| world | before | now |
| --- | --- | --- |
| `tidewater-air` 301, cut at 90 s: the wait to be saved at p99; refused | 12; 4.8%, in a whole run | 2.1; 0.1% |
| `town-air` 1 and 2 | 6.7, 4.7 | 4.0, 4.2 |
| `far-crowd` 501 to 520 | 13 to 31, on seeds 1 to 3 | 9.5 to 20, and all kept every promise |
| the same among 1,576 phones, seeds 1 to 3 | **66, with reach broken;** 14; 32 | 15; 12; 32 |
| `shelter` 501 to 520, status refused | 79 to 84%, on seeds 1 to 6 | 75 to 83%, and all kept every promise |
| `quarter-air-long` 501 to 503 | not run | 3.3 to 6.0, with up to 0.5% refused. All kept every promise |
| the quarter at a steady 75, refused | 24% | **31%** |
| 1,700 phones with mixed radios | 11.9 | 10.5 |
| `phone-town` 501 to 508: median; seeds that refused any | 13.7; 2, up to 1.4% | 14.3; **5,** up to 0.6% |
| `phone-return` 501 to 512: median; seeds that broke reach | 17.5; 1 | 17.5; 1, and one more of the next 8 |
| `phone-surge` 501 to 520: the median of SOS; seeds that broke reach | 9.1; none | **10.6; 3** |
| `surge` 1: p99; refused | 35; 42% | 16; **59%** |
| 69 plain random worlds, refused | 563 | 339 |
| 582 worlds of all families from 1001, that missed | none at `d15e774e` | **3,** of which the two with hubs were then mended |

An overload saves less, mostly since no line of 26 s is left to save once it has ended. `tidewater` and its heavy and mixed forms were not run.

## What failed

- **A lot that shuts at 4 s of the room, and not 2.** `phone-surge` broke reach on three seeds of six, for none.
- **One that shuts at 0.7 s,** with the radios called full by the lot's chance and not its logarithm. `phone-town` refused 0.7 and 2.8%. That limit now applies only after a delay.
- **Stopping the stretch by the node's own price** changed nothing in Jump.
- **Twice the share for a heavy sender** made a long fat path no quicker to fill. The radio's rate was measured too low, and only a queue mends that.
- **A lower chance for long status** did not mend `overload` 3 by itself. It was kept, since the fair rate had the same bound.

## Wrong guesses

- That stretching purses swamped Jump. It was the chance for denied status. With three times the load as room, a mesh never stopped looking idle.
- That the valley's price or delay held its room down. The price was 0 before the boats and 1.0 after, and the delay was 0.
- That a purse's debt bounds it. Pools move with the tree, and each new keeper could overdraw again.

## What stands in the way

**The first seconds of `phone-surge`,** and those on a very slow radio, were [traced and mended later](slow-radios.md).

**The first seconds on a very slow radio.** In `overload` 3 the room is 800 bytes a second, and each of twenty purses may overdraw by a status before anything is heard. With the lot that saved 30 KB in 8 s, where the fair rate saved 7.
No one of these mended it: no lot, no stretch, purses of 2 s, a delay that counts for more, or an earlier end to overdrafts. A claim could carry its status's luck, so that a small purse overdraws by chance.

**Air does not tell its load under a price of zero.** The valley's step takes it from 26 to 85%, and Jump starts at a price of zero too. Room for the first is a risk to the second.
The time that a frame waits in the radio's own queue has no jitter in it, and might tell the two apart.

## Headroom for a surge

**The cause.** Full radios pass no more than they carry, so a phone hears about 3.4 KB a second of the 5.5 that are offered. Within 8 s the room has grown to all that they carry, less the SOS that are *heard*.
So it matches the status that is heard, little is owed, and the lot stays open until a delay is told, 14 to 18 s into the load. The status saved by then waits behind SOS, which go on to take most of the radio.
The delay is late too. On the preset's seed 516, 8 to 12 s into the load, the median hand-over took 3.5 s while the median phone measured no delay. [The age leaves out the radio's own queue](slow-radios.md).

**The change is `56108e85`, which was not taken.** While a load with many SOS is new, the room leaves up to a quarter of the radios unused, so that an excess is heard. That fades as the load lasts with no delay.

*Tuned* is seeds 501 to 520, both of the scenario in the tables above and of the built-in preset, which draws other worlds. *Town* is the preset `phone-town` 501.

| trial | tuned runs that broke reach | town refused |
| --- | --- | --- |
| Before | 5 of 40 | 0.3% |
| A lot that falls to nothing as SOS take 30 to 55% of the room's limit | 4 of the 9 worst | not run |
| SOS count 1.3 times, and their rise at once | 3 of those 9 | not run |
| Headroom whenever there is no delay | 0 of 40 | **8.8%** |
| It fades over 12 s of any load | 2 of 40, and one broke never-lost too | 0 |
| It fades over 12 s of load with no delay | 1 of 40 | 0 |
| The same over 20 s (**kept**) | 0 of 40 | 0 |

| preset, in `sim` | before | with the change |
| --- | --- | --- |
| `phone-surge` 601 to 620, not tuned on: seeds that broke reach | 3 | **1** |
| the same: the median of the SOS's p99; of status refused | 11.1; 56% | 8.4; **63%** |
| `phone-village` 501 to 512, refused | not run | none |
| `phone-town` 501: p99; that of SOS | 12.8; 12.0 | **14.4; 12.8** |
| `phone-return` 501 to 503 | kept every promise | the same figures |

Seed 602 still breaks reach, 39 times for 79. Its latest status was saved 9 to 15 s into the load, so a delay that is told sooner is the next thing to try.
The seeds on which `phone-return` breaks, the random worlds and the tests tagged `full` were not run.
