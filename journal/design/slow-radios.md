# Credit on slow radios

[One admission](one-admission.md) broke promises on the phones' own radios that the fair rate had kept. A model ran these trials, in `sim`, over all phones. Times are seconds.
*Release* is `d15e774e`, and *before* is `01c544bf`. *Way* is the p99 from a status's save to the last phone, as a median over runs. It shows a change long before the count of breaches does.

## What the traces showed

**An age is blind to the radio's own queue.** It counts only the time in a node's queues. A link's least window is over 4 KB, which is a third of a second of such a radio, and every hop has one.
The node then took the mesh's lag off that age, though no flight is in it. These are medians over the phones of the preset `phone-surge` 516.

| seconds into the load | 2 | 6 | 10 | 14 | 18 |
| --- | --- | --- | --- | --- | --- |
| from the save to the hand-over | 1.5 | 2.4 | 4.0 | 5.2 | 6.5 |
| the age that it came with | 0 | 0 | 0 | 0.6 | 2.2 |
| lateness, which follows the greater ages, less a lag of about 1 | -0.5 | -0.7 | -0.2 | 0.4 | 0.9 |

**Lateness rose by messages, and not by time.** Each could add an eighth of a second. `overload` 3 brings two a second, so its median phone measured 1 s while ages were 10.

**Sixteen purses that each hold a quarter of a status paid sixteen.** Any of them could overdraw.

**Where links take turns, the lag was 0.06 s,** though a message took 5 to 10. So the chance for denied status doubled three times a second in every piece, and paid more than the room.

**In `phone-town` one phone's trouble passed for the mesh's.** A break or a burst shut its lot, which takes 12 s to open there. It then gave a status up after 5 to 18 s, often with no delay left.

**A town counts itself as a village while its tree is remade.** On seed 609 that met word of a hub, so all had a third of the room for 30 s, and 214 of 703 status were refused. With the usual count (`usual-size`) none were.

## Each change, off by itself

The seeds and draws were not tuned on. Cells are the runs that broke a promise; the way; and the status refused.

| | `phone-surge`, 64 seeds | `overload` 3, 96 draws | `overload` 9300013, 32 draws |
| --- | --- | --- | --- |
| release | 4; 12.9; 49% | 4; 20.0; 59% | 16; 34.8; 95% |
| **all changes** | **1; 11.2; 56%** | **6; 20.2; 71%** | **5; 31.2; 96%** |
| without `every-age`: no lag is taken off among 300 slow radios, and most of it among 2,000 | 4; 15.5; 52% | 14; 22.8; 68% | |
| without `sparse-lateness`: a message may add the time of four | | 15; 25.0; 63% | |
| without `overdraft-by-luck` | 3; 11.4; 56% | 10; 18.8; 73% | 7; 29.6; 96% |
| without `turn-lag`, of 4 s | | | 21; 37.1; 95% |

The overdraft's gain is within the noise there. On the draws that served for tuning it took `overload` 3 from 11 breaches in 32 to 5.
Where links take turns, any loss of phones now shrinks a piece's room. By itself that took 9300013 from 16 of 16 to 13.

## Where it stands

These are `de33cfd5` against the release, on seeds from 801 that were not tuned on. Times are medians over the runs. The referee agreed on each run of the first two rows at `de33cfd5`.

| | seeds | broke a promise | spread p99 | that of SOS | heal | status refused; in how many runs |
| --- | --- | --- | --- | --- | --- | --- |
| `phone-surge` | 20 | 0, for 1 | 29.8, for 31.0 | 8.3, for 8.8 | 11.7, for 13.1 | **60%, for 56** |
| `phone-return` | 20 | **2, for 2** | **19.9, for 17.9** | 10.4, for 10.4 | 44.2, for 43.5 | 0.2%, for 0.1; **4, for 1** |
| `phone-town` | 10 | none | 13.7, for 13.9 | 11.8, for 12.5 | 16.8, for 16.4 | 0.3%, for 0.6; **5, for 2** |
| `phone-village` | 10 | none | 5.5, for 5.1 | 4.8, for 4.6 | 7.6, for 7.6 | none |
| `phone-sos` | 10 | none | 8.7, for 10.6 | | **12.6, for 11.3** | |
| `phone-night` | 10 | none | 3.0, for 3.1 | | | |
| random worlds of all nine families with four links or more, from 2001 to 2100 | 539 | none | 12.4, for 16.9 | 2.1, for 2.0 | 2.6, for 2.6 | **59%, for 54; 248, for 224** |

**`phone-return` is as it was.** The same seeds break, and in the four that were traced the late phones were in [pockets](return.md#pockets). Their boat's radio takes in and passes on about 50 messages a second together, and must do each for 1,200 or more after about 8 s of dials.
No clock for backlog gives it more, and nothing new was tried. Its spread is status that waits to be saved while the boats catch up: from the save it takes 12.9 s, for 14.2.

Over all 132 seeds that were run with these changes, 3 of `phone-surge` broke a promise, and 11 of 148 at the release.

**`phone-surge` saves less,** by 4 points here and 7 on the seeds above. Half of the latter is the price of the earlier sign of delay.

## What failed

On `phone-surge` 501 to 564, where the release had 6; 13.3; 51%, and before had 7; 17.8; 53%.

| trial | result | why it was left |
| --- | --- | --- |
| No lag is taken off, in any mesh | 1; 12.4; 56% | A town's ages are 0.6 to 1.1 with room to spare, and it refused many. |
| Half of each link's queueing, by its probes, is added to the age | 3; 13.2; 56% | It is the truer age. But `phone-town` refused 2.7%, for 0.2%. |
| Both | 0; 8.6; 68% | It refuses a third more than the release. |
| The truer age, and [headroom](one-admission.md#headroom-for-a-surge) of 15% | 2; 11.6; 62% | Headroom treats the late sign, and not its cause. |
| A delay counts twice beside SOS, and not thrice (48 seeds, with no lag off) | 4; 13.9; 54%, for 1; 12.4; 55% | |

Waiting out a trouble of 30 s, and not 20, did not change what `phone-town` refuses on its seven worst seeds. Those phones had been cut off or late for longer, and no purse is within their reach.

In `overload` 3, none of these was clear of the noise: a lot that shuts at 1 s, no stretch, a slower room, or purses of 2 s. Lateness with no limit to its rise broke none of 48, and refused 78%.

## Wrong guesses

- That the fair rate never broke these worlds. It does on 6 to 9% of `phone-surge`'s seeds, and on half of 9300013's draws. The earlier counts were of 16 and 20 runs.
- That camps which each take the whole room were the cause in `overload` 3. Believing any loss of phones seemed to cure it, but only since that also lifts the limit on lateness.
