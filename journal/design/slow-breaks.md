# Broken links on phones' Bluetooth

## The problem

A slow radio had no pulses, so a broken link lasted until the radio gave it up, after 5 s. A dial takes 1 to 6 s more.
At 5 messages a second, one phone that is cut off for 10 s sets the p99 of `phone-village`. Traces of the slowest messages
showed that, and status that admission held back after such a break.

## The design

For 30 s after traffic of a message a second, a node whose radio is under 0.38 Mbit/s promises a frame on each link every 1.5 s.
Most links have one anyway. The tree goes round a link that breaks the promise, and dials begin. Only the radio closes it,
since a full radio can hold a frame for seconds. Crowded air and an idle mesh have no such pulses.

## Figures

Mean spread p99 in seconds, from seed 8101 on. Admission was being changed meanwhile, so rows marked * had its gate held open.

| scenario, seeds | before | with pulses | worst run, before and after |
| --- | --- | --- | --- |
| `phone-village`, 10 | 9.8 | 8.6 | 14, 15 |
| `phone-village`*, 10 | 9.3 | 6.4 | 14, 14 |
| `phone-sos`, 8 | 17.1 | 12.9 | 29, 19 |
| `phone-town`*, 2, beside two changes that were not kept | 24.5 | 16.1 | 31 and reach broken, 18 |

Pulses cost 4% more bytes in `phone-village`. `phone-return`, at 2 messages a second, sends 15% more, and heals about 2 s later for them.
`phone-night` is as quiet as before. In the village's worst run, a phone walks out to where one neighbour is in range, and needs three dials to reach it.

## What was not kept

| trial | result |
| --- | --- |
| SOS wait three times as long before a pull | `phone-sos` 18 to 12 alone (6 seeds), but 12.9 to 12.3 beside pulses |
| That, and no pulls at once when the parent stops | 16.0, and reach broken once |
| Twice the wait, and a pulled message is only announced | `phone-sos` 11.4, but `phone-town`* 17.9 |
| Four hops more against a change of parent | `phone-sos` 18 to 13, but `phone-village` 9.8 to 10.2 |
| Open scans after a link breaks | `phone-village`* 9.1 alone, and 6.7 beside pulses |
| That, and one more link | 8.2, and 2 more slots a phone |

## Wrong guesses

- **That duplicates set the tail.** In one run of `phone-sos`, 84% of pulls were for messages that the tree was still bringing,
  and duplicates took 14% of the busiest radios. Once breaks were noticed sooner, fewer pulls gained little.

## The tail of `phone-village`

Three seeds had given 4.5 to 10 s. A hundred show that **44 in 100 missed 8 s** at `e8d83fd4`. `plumtree`, which shares the links, missed on 16 of 30.
At `138770b6` **24 in 100 miss**, and the mean p99 is 6.9 s for 8.8 (seeds 301 to 340 and 401 to 460, not tuned on). The worst is 17 s for 27.
`TestKnownBugVillageOnPhoneBluetoothHasALongTail` shows it.

Following the fifth slowest message of each bad run, hop by hop, found these causes:

- **A promise was lost.** A node ignores one that comes before it has made its own, and a link that carries every message has no pulse to repeat it.
  So a parent's break could go unseen for 5 s. The promise is now made again, and at once on a new link.
- **A boat dialled the phones that it had left behind,** one or two at a time, and each failure took up to 6 s. It now goes by the last scan, prefers a near phone,
  makes three dials together, and gives up one whose phone has gone. Its own dependants do not count among its links.
- **Status waited at idle radios.** After a small split, each origin shared with up to 64 phones that were not sending.
  And links to another piece counted as bridges, which halved what the mesh was thought to carry for 20 s.

The same code gives 10 to 15 misses in 50 by luck, so only the whole is clearly more than noise. Each row below adds to the one above, on seeds 1 to 50, which were tuned on.

| change | mean p99 | over 8 s | p99 of the wait to be saved |
| --- | --- | --- | --- |
| The promise and all the rules for dials, with a shorter slack | 7.9 | 22 | 2.8 |
| Only links of the tree make a node narrow | 7.5 | 19 | 1.8 |
| A hub counts only while three pieces wait (not kept) | 7.4 | 18 | 1.8 |
| Parted phones are origins in proportion | 6.7 | 12 | 1.1 |

The rules for dials, on seeds 51 to 120. *Late* counts the spells in a run in which messages took over 5.5 s after being saved.

| rules | mean p99 | over 8 s | late |
| --- | --- | --- | --- |
| `e8d83fd4` | 8.9 | 29 | 2.5 |
| The promise, admission, dials together, the last scan and open scans | 7.5 | 25 | 2.0 |
| and dependants, near phones and giving up dials (**kept**) | 6.4 | 14 | 1.5 |
| and a shorter slack before a link is silent | 6.5 | 10 | 1.5 |
| that, without giving up dials | 7.2 | 18 | 1.5 |
| that, without dependants and near phones | 7.7 | 20 | 1.8 |

On seeds 401 to 460, the promise alone made no difference: 7.2 s without it, for 7.0. Without the proportion the p99 was 6.7 s, and the wait 2.0 s for 1.4.
The other rules were not measured alone on new seeds. Each has a row in `bench/ablate`.

Elsewhere, a phone takes about 0.5 more slots. `phone-sos` went from 12.9 to 10.5 s (8 seeds), and `phone-surge` broke reach on 1 seed of 28, for 4.
`hub` is the same. `village`, `surge`, `bluetooth`, `shelter` and `town-air` are within noise, on one to four seeds each.

Commit `da10f1d4` has a switch for each trial. These were not kept:

| trial | result |
| --- | --- |
| Two more links for a phone that moves | No gain, for 8 more slots a phone. |
| A second way for a subtree that hangs on a bridge | 16 misses of 50, for 12 by not counting dependants. |
| Close a silent bridge without waiting for the radio | No clear gain. The node then dials before a scan can show that the phone has gone. |
| The shorter slack | Within noise, and it risks false alarms on a full radio. |

**What is left** is mostly luck. It takes 2.5 s to notice a break, and a dial takes 1 to 6 s and fails one time in five. With one phone in range, nothing can be tried beside it.

**`phone-town`** gave 32, 27 and 18 s on seeds 301 to 303 before, and 35, 19 and 20 s after. Seed 301 broke reach both times.
There, seven boats drifted off the valley's end. They took 7 s to find that they were a piece of their own, and 14 s more to link again, with some dials spent on each other.
About 200 messages then came through one boat with four tree links, beside the live traffic. [Thin places](thin-places.md) goes on from there.

## A broken bridge

`sparse-lines` joins twenty islands, about 1,800 phones, in one mesh. Its spread p50 was 5.2 to 10.4 s by seed, where the path alone takes about 4.
`bench/gap` showed why: so many phones hang on a single pair that one of those links is broken about half of the time, and then every message waits for it.
The median lay on that edge, so it varied with chance more than with the map. One map gave 8.9 s, and 5.5 when it was cut short.

A break took 12 s to mend, of which a dial needs 4.4:

- **5 s for the radio to give it up.** The node knew after about 2.5. It now closes a silent bridge, unless its own radio is half full, or the mesh or that neighbour has a queue.
  The village's trial above found no gain in this, since its breaks are boats that have left.
- **Up to 3.5 s of rest,** which is meant for a hub's dependant that has had its turn. A link that went silent now has none.
- **Crossed dials.** Both ends dial, and the lower id refused the other's, also while its own was one of the fifth that never arrive.
  On a slow radio the first to arrive now wins. Both ends can give way in one instant, so each does so only once between two links.

| | before | with all three |
| --- | --- | --- |
| A row of 16 phones, 3 seeds: from a bridge's first close to its next link | 6.5 to 7.3 s | 3.7 to 4.0 s |
| The same: spread p99 | 13 to 17 s | 7.4 to 11 s |
| `sparse-lines` cut to 220 s, seeds 6451 and 6453: spread p50 | 5.5, 5.5 s | 4.9, 4.5 s |
| The same: SOS p99 | 21, 14 s | 13, 10 s |
| `phone-village`, mean p99 of 20 seeds | 6.2 s | 5.7 s |
| `phone-sos`, of 6 | 10.8 s | 9.6 s |
| `phone-town`, 2 seeds | 10, 15 s | 12, 18 s |

`phone-surge` (6 seeds) and `phone-return` (2) are level, and no run broke a promise. Only the first four rows are more than noise. The three rules were not measured apart.

What is left of the p50 is the path: 30 to 55 hops of about 90 ms. A break of any other link of the tree adds 1 to 2 s, for a pull.
