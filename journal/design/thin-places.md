# Thin places and moving roots on phones' Bluetooth

## The problem

At `04b7b438`, `phone-town` missed its 20 s on 7 seeds of 22. Seeds 2 and 301 broke reach. A dump of every node's state, once a second, showed five causes.

| cause | evidence | change |
| --- | --- | --- |
| **Boats counted a town that they had left.** The passive view lasts 16 scans, which is a minute here, and the lot for a join goes by its counts. | A boat with 8 phones in range counted 60. It saw another piece for 16 s before it dialled. | A scan that shows everyone is a roll call. Counts and lots go by it. |
| **A group had all the links that it wanted among itself,** and hung on one. | It took 4 to 8 s to find that it was a piece, and only then drew lots. | Neighbours tell each other their *ties*. A node dials a phone that fewer than two of them reach, and keeps such links. |
| **The root was a boat.** | The tree kept hanging itself on again. In a cut-down valley, all three seeds that refused status had such a root. | A root that loses a child names a successor, which keeps the label. |
| **That root gave up its label after 3 s,** though heartbeats were 4 s apart. | In seed 1 one boat relabelled the town four times. | It waits four periods. |
| **Missed status took turns with new status.** | After a break of 11 s, 55 status took 20 s over one link, while newer ones passed. | The older go first. |

All but the fourth apply only to radios under 0.38 Mbit/s. An earlier release ignores both new records. Its neighbours then dial as before, and its root stays.
A neighbour that falsely names a successor gains what a forged heartbeat already gave it: the true root takes a new label.

## Figures

Before and after, on seeds that were not tuned on, except that the last rule for ties was chosen on those of `phone-return`.

| scenario, seeds | mean p99 | worst | over the limit | refused, in runs | broke a promise |
| --- | --- | --- | --- | --- | --- |
| `phone-town`, 101 to 116 | 19.0, 15.8 | 38, 26 | 4, 2 | 58 in 6, 4 in 2 | 0, 0 |
| `phone-village`, 201 to 250 | 8.2, 6.7 | 20, 16 | 22, 11 | none | 0, 0 |
| `phone-return`, 101 to 124, by heal time | 43.0, 43.1 | | 4, 5 | 78 in 4, 66 in 2 | 2, 2 |
| `phone-sos`, 201 to 210 | 12.4, 12.2 | 26, 26 | | none | 0, 0 |
| `phone-surge`, 201 to 210, SOS | 10.3, 9.5 | | | 8,333, 8,438 | 0, 0 |

Town seed 107 went from 12 to 26 s. The traced seeds 1, 2 and 301 went from 35, 62 and 35 s to 15, 26 and 11 s, and the referee finds every promise kept.
In the valleys of 200 a phone takes one or two more slots, and sends 1 to 3% more. The median message of `phone-sos` and `phone-surge` takes about 0.5 s longer.
`phone-night` is as quiet. `village`, `bluetooth`, `bluetooth-boats` (two seeds each) and `town-air` (one) gave the same figures. Both kept every promise in 129 random worlds.

The preset `phone-sos` 12 broke reach in 1 draw of 40 before, and in none of 139 after, so its test was made an ordinary one. That was too soon.
Beside [the new questions about SOS](../bugs/passed-never-asked.md), 1 draw of 120 is late, against 8 at `04b7b438`. The test again expects its bug.

## A label with two roots

A model that had not written it added succession to the random test of trees. In 7 of 1,500 meshes a label kept two roots, and two pieces with one label do not dial each other.

To take succession out (`ba9a302d`) showed what it gains by itself. `phone-town` 11001 to 11003 took 18, 29 and 35 s for 13, 16 and 12, and refused 22 status for none.
Seeds 101 to 116 hardly differed: a mean of 16.2 s for 16.0. `phone-village` missed 8 s in 16 runs of 50, for 10. So it was mended instead, and those first three seeds had a part in that choice.

| cause | rule now |
| --- | --- |
| The successor's link broke together with the only other way, so it did not seem a bridge. | Whenever that link ends, the root takes a new label. |
| Over a slow link, the successor's beats came no sooner than the root's own, so neither gave way. | A root that cannot follow its successor takes a new label. |
| By reading: a root could name two, or give away a label that its child had not yet taken. | It names one at a time, and the child checks the label. |

A wrong guess was that silent links were the cause. Now none of 24,000 such meshes fails, half of them with two releases. The side lanes also start again at the new root, since each had kept two needless copies.
One cost is left: a successor of an earlier release never takes over, so the root takes a needless label when that link ends.

A second reader, a model, found that the root ranked its new label by the whole piece, the lost successor's subtree included. So one time in two, a lone phone that came back relabelled the town.
It now counts its subtree again first (`TestRootThatIsCutOffFromItsSuccessorComesBackUnderTheOldLabel`). That is rare: 30 seeds of `phone-village` gave the same hand-overs.
By reading, a child that changes its parent just as it is named does not take over either, at the same cost. 1,200 more random meshes, with periods that change, left no label two roots.

## Each change

Trials used the last third of `phone-town`, about 340 phones, with all of its traffic, on seeds 1 to 24. About 1.5 s is noise, so only the whole is sure.
Commit `8bd70e4e` has a switch for each, and the dump.

| rules | mean p99 | SOS p99 | refused | slots a phone |
| --- | --- | --- | --- | --- |
| none | 15.9 | 10.0 | 300 | 15.1 |
| the roll call and the patient root | 16.0 | 9.3 | 206 | 14.9 |
| and succession | 14.5 | 9.7 | 27 | 14.7 |
| and lots by the roll, and ties to phones that no neighbour reaches | 12.0 | 8.2 | 31 | 15.8 |
| and to those that one reaches, while the radio has room | 11.6 | 7.7 | 92 | 16.3 |
| and missed status first | 12.2 | 7.9 | 52 | 16.3 |

The last shows only after a long break. In the whole town's seed 2, messages sent during the break took 18 s for 36, in runs that also differed by the test for room.

## What was not kept

| trial | result |
| --- | --- |
| In place of ties, link to the two phones in range that are nearest the root | 12.3 to 14.2 s. Tolls move distances faster than beacons follow. One boat closed its only way out to dial its own dependant. |
| A gateway that is behind charges more for a second child | 12.6 for 12.3, and 12.2 for 12.2. |
| Ties where nothing moves | Phones took each other's slots for ever: 20 a phone in `phone-return`, for 11, and 9 slow heals of 24. |
| A lower cap on the count of origins | 12.8 for 12.2. |
| Lend an origin three status after 4 s, while the mesh is calm | 11.3 for 12.2, and 14 refused for 52. But SOS in `phone-surge` took 10.6 s for 8.8 (8 seeds). Worth another look. |

## What is left

- **Admission.** With about 100 origins, a fair share is one status in 12 s or more. An origin whose line grew during a break can wait 25 s after the delay has gone.
- **Sole neighbours.** In the three slowest villages traced, a phone or a few boats had one or two ways in, and dials failed or were slow.
- **`phone-return` 120 is at the radio's limit.** One resident joins two groups that were out of range all along. It must carry three copies of about 1,200 messages, which is over 50 s of its radio, beside new traffic and after a dial.
