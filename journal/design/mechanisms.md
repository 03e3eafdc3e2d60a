# What each mechanism gains by itself

## The problem

Of sixteen mechanisms that were switched off at `7fbccfa`, tests noticed two, and with the other fourteen off together misses rose fivefold.
Nobody could tell which were safe to delete, or would notice if one stopped working.

## The check

`go run ./bench/ablate` has one table: a name, a reason and a test. The name stands in the code as a mark (`internal/support/mark`). The test must pass with the mechanism and fail without.
A row without a mark, a mark without a row, a missing test and a panic all fail the check. `-list` prints the reasons, which are not repeated here.

| option | why not, or why |
| --- | --- |
| Switches in the product | They stay for ever, and double the states to think about. |
| One overlay and one build for each mechanism | Not built. It needs over a hundred builds, a program for each measurement, and replacements that leave no variable unused. |
| One overlay with a switch around every piece | Used until `d15e774e`. Its 192 rows matched source text, so every refactoring broke some, and nothing in the code showed that a row leant on a line. |
| **Marks in the code, which only a build tag can switch** | One build. In a normal build a mark is a constant, so the product still has no switches. A mark moves with its code, and `go test` notices one that has lost its row. `-build FILE` gives a `floodlight` that reads `ABLATE=name,name`, so groups can be measured too. |

`mark.Or` evaluates both of its values, so a piece with a side effect needs `if mark.On`.
**A test shows that a mechanism does what it says, and not that this is worth doing.** That is what the rest of this page is for.
The check's rows for membership and the tree are not all of theirs; [link-planner.md](link-planner.md), [spine.md](spine.md) and [bytes.md](bytes.md) have those figures.

## The method

Everything is from `sim` at `9dcde82`, before the changes of [loaded-worlds.md](loaded-worlds.md), with one mechanism off and the same seeds. Unless it says otherwise, a figure is **the change without it**.

| measure | what it is | noise between two draws of the radio |
| --- | --- | --- |
| worlds | 708 random worlds with four links or more, from seeds 9,100,000 to 9,100,599, mostly of `overload`, `unequal` and `mixed`. They are the quick ones that refused, missed or were slow under another draw. Some rows had only the first 140. | The control row. |
| boats | The `bluetooth-boats` preset, seeds 11 to 13. | Heal 3%, SOS 16%. |
| valley | 3,000 phones on 4 km with 2 KB bodies, thinned to 600, seeds 11 and 12. | Heal 4%. Spread p99 was 1.2 s in three runs and 2.4 in the fourth. |
| mixed town, absence | `mixed-town` 11 to 14 and `long-absence` 11, thinned to about 620 phones. | Not measured. |
| `bluetooth`, `surge` | The presets, seed 11. | Saved 6% and 2%, but `bluetooth` falls near either 5,500 or 6,500. |
| spam, `lure`, one liar | `bench/strangers`: `spam:1` among 60 phones (the slowest of 8 calls), and the village, seeds 11 to 13. | About 0.5 s. |

Two things were changed in a throwaway copy. **The judge's deadline was 24 s, not 30**, because real misses are too rare to count. And for the three thinned valleys a mesh was deep from 10 hops,
had side lanes from 300 phones, and began to be large at 150. The changes in saved sends, SOS p99 and airtime are means of the logarithm over worlds, with one standard error. Spread includes a status's wait to be saved.

Misses are noisy: 21 has a deviation of about 4, and 3 says nearly nothing. Among so many figures a few will be two errors out by chance. Bold marks what is well clear of that.

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| The control: another draw | 708 | 21 → 18 | −0.4 ± 0.6 | +1.7 ± 1.5 | +0.2 ± 0.2 |  |

## What went

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `missed-sign` | 708 | 21 → 20 | +0.2 ± 0.4 | +0.2 ± 1.0 | +0.0 ± 0.1 | The same run exactly on `bluetooth`, and level on `surge`. |
| `parted-sign` | 708 | 21 → 22 | +0.3 ± 0.4 | +0.8 ± 0.8 | +0.2 ± 0.1 |  |
| `filling` | 708 | 21 → 21 | +0.4 ± 0.4 | +0.5 ± 1.1 | −0.1 ± 0.1 | Boats: heal +8% on three seeds. [loaded-worlds.md](loaded-worlds.md) found fewer misses without. |

The first two were a delay for messages missed in a short absence, and for the branch beyond a link that had ended. The ages of messages and `parted-narrow` say the same. The third made a busy node pull whenever the mesh was full.

## What stayed

### What a link sends next

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `class-weights` | 140 | 3 → 4 | −1.2 ± 1.2 | +11.1 ± 2.8 | +0.6 ± 0.3 | **SOS.** |
| `strict-weights` | 140 | 3 → 5 | −2.3 ± 1.1 | +1.6 ± 2.5 | +0.5 ± 0.2 | Boats: SOS +13%, which is within their noise. |
| `origins-take-turns` | 140 | 3 → 4 | −0.2 ± 0.3 | +0.3 ± 0.7 | +0.1 ± 0.1 | None seen. Spam 1.7 → 1.8 s. |
| `links-take-turns` | 140 | 3 → 5 | −0.5 ± 1.0 | +1.1 ± 2.6 | +0.6 ± 0.4 | Spread +6% in the worlds. Spam 1.7 → 2.5 s. |
| `oldest-first-pushes` | 708 | 21 → 28 | +0.0 ± 0.4 | +0.3 ± 1.1 | +0.1 ± 0.1 | Perhaps misses. |
| `overdue-pulls` | 708 | 21 → 20 | −0.3 ± 0.3 | +0.3 ± 0.8 | +0.1 ± 0.1 | None seen, nor on `bluetooth` or `surge`. It is for full valleys, and was not run there. |
| `bridge-oldest-first` | 708 | 21 → 26 | −0.7 ± 0.5 | +1.8 ± 1.0 | +0.1 ± 0.1 | None seen. |
| `short-radio-queue` | 140 | 3 → 4 | −0.2 ± 1.3 | +3.2 ± 2.6 | +0.1 ± 0.3 | Valley: spread +4%. |
| `crowded` | 708 | 21 → 27 | +0.9 ± 0.5 | +2.2 ± 1.1 | −0.1 ± 0.1 | **SOS** 3.2 → 5.8 s on `bluetooth`, and 1.4 → 2.3 s on `surge`. |
| `several-frames` | 708 | 21 → 21 | −0.9 ± 0.5 | −5.4 ± 1.3 | +0.4 ± 0.2 | A trade: a little more saved, for slower SOS. |
| `bridge-frames` | 708 | 21 → 24 | −0.6 ± 0.4 | +0.5 ± 1.1 | +0.2 ± 0.1 | None seen. |
| `drain-in-turn` | 708 | 21 → 19 | −0.5 ± 0.4 | −0.4 ± 1.2 | −0.1 ± 0.1 | None seen. |
| `link-window` | 139 | 3 → 9 | −1.3 ± 1.0 | +5.8 ± 3.2 | +0.8 ± 0.3 | Perhaps misses. One run without it crashed: see below. |
| `advert-waits` | 708 | 21 → 23 | −0.2 ± 0.3 | +0.8 ± 1.0 | +0.2 ± 0.1 | None seen. It is for slow gateways: [hard-worlds.md](hard-worlds.md). |

### Measuring the radio

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `trains` | 140 | 3 → 24 | +12.0 ± 2.1 | +6.9 ± 3.5 | −12.8 ± 1.1 | **Misses.** |
| `later-trains` | 708 | 21 → 16 | −0.7 ± 0.4 | −1.6 ± 1.1 | −4.9 ± 0.4 | `bluetooth` told 7: saved 6,447 → 5,457, which may be noise. It costs airtime: 16% in the `told` family. |
| `faster-trains` | 708 | 21 → 17 | +0.4 ± 0.4 | −2.0 ± 1.3 | −3.8 ± 0.2 | None seen, nor on `bluetooth` told 0.28. It costs airtime. |
| `timed-again` | not run | | | | | [loaded-worlds.md](loaded-worlds.md) |
| `carried-rate` | 140 | 3 → 4 | −4.2 ± 1.4 | −2.6 ± 2.6 | +1.0 ± 0.3 | **Saved.** |

### Deadlines

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `backlog-clock` | 708 | 21 → 23 | −0.2 ± 0.3 | −0.1 ± 0.7 | +0.1 ± 0.1 | None seen, nor on boats or the valley. Hurry and the backlog sign read their deadlines from it. |
| `unknown-age` | 140 | 3 → 4 | −1.3 ± 0.6 | +0.3 ± 1.9 | +0.6 ± 0.2 | Boats: spread +30% and heal +6%, both about two errors. |
| `neighbours-absence` | 140 | 3 → 7 | −0.2 ± 1.0 | +0.7 ± 1.4 | +0.3 ± 0.3 | **Valley:** spread 1.2 → 2.5 s, for healing a fifth sooner. **Boats:** heal +10%, SOS +26%. |
| `rejoining-status` | 140 | 3 → 3 | −0.9 ± 1.1 | −0.6 ± 2.1 | −0.2 ± 0.3 | Boats: heal +5%. Valley, one seed: spread +18%. |
| `history-out-of-range` | 708 | 21 → 23 | −0.2 ± 0.2 | +0.3 ± 0.3 | +0.0 ± 0.0 | Boats: SOS +39%. |
| `hurry-by-sender` | 140 | 3 → 3 | +0.0 ± 0.1 | +0.1 ± 0.2 | +0.0 ± 0.0 | None seen, nor on boats, the valley or the absence. |
| `hurry-by-receiver` | 140 | 3 → 3 | +0.5 ± 0.4 | +0.1 ± 0.6 | +0.0 ± 0.1 | Boats: heal +4% on three seeds; with both ends off, −1 ± 2% on ten. |
| `hurried-weights` | 140 | 3 → 3 | +0.0 ± 0.4 | +0.7 ± 0.7 | +0.0 ± 0.1 | None seen, nor on boats. |
| `hurried-window` | 140 | 3 → 3 | +0.1 ± 0.1 | +0.1 ± 0.1 | +0.1 ± 0.1 | None seen, nor on boats. |
| `haste-credit` | 140 | 3 → 3 | −0.1 ± 0.1 | −0.3 ± 0.2 | +0.0 ± 0.0 | Absence: heal p99 46.7 → 48.8 s. At full size: [deadlines.md](deadlines.md). |
| `fresh-over-hurry` | 140 | 3 → 3 | +0.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | None seen, nor on boats. In the mixed valley: [deadlines.md](deadlines.md). |
| `told-ages` | 708 | 21 → 25 | −0.5 ± 0.3 | +0.0 ± 0.8 | +0.1 ± 0.1 | None seen. |
| `fresh-finds-at-once` | 708 | 21 → 22 | +0.2 ± 0.4 | +0.5 ± 1.0 | +0.1 ± 0.1 | None seen. It is for single phones in a full valley: [deadlines.md](deadlines.md). |
| `fresh-finds-oldest-first` | 708 | 21 → 24 | −0.1 ± 0.4 | +0.6 ± 1.1 | +0.0 ± 0.1 | None seen. |
| `seems-live` | 140 | 3 → 3 | +0.0 ± 0.1 | +0.1 ± 0.1 | −0.1 ± 0.0 | None seen, nor against `backdate` in the village, which has no backlog to wait behind. |
| `only-status-vouches` | 140 | 3 → 3 | −0.5 ± 0.6 | +0.8 ± 0.8 | +0.0 ± 0.1 | Not measured in its case, the heavy valley: [deadlines.md](deadlines.md). |

### Floods of SOS

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `flood-mark` | 140, unchanged | | | | | **Spam** 1.7 → 7.3 s. |
| `flood-unmark` | 140, unchanged | | | | | Spam 1.7 → 2.2 s. Not measured on an honest wave. |
| `flood-by-typical-radio` | 140, unchanged | | | | | Not measured in its case. |
| `flood-announced-old` | 140, unchanged | | | | | Spam 1.7 → 2.1 s. With small bodies: [deadlines.md](deadlines.md). |
| `shortlist` | 140, unchanged | | | | | Not measured in its case. Its test is a whole simulation of that. |

### Pacing backlog

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `credits` | 140 | 3 → 3 | −1.3 ± 0.8 | +2.7 ± 1.8 | +0.6 ± 0.2 | **Valley:** spread 1.2 → 2.2 s and SOS +28%, for healing in 25 s and not 34. |
| `deep` | not run | | | | | Valley: spread level on one seed and doubled on the other, as in the control. |
| `late-credit` | not run | | | | | Never took effect in the valley, whose traffic is heavy. Not measured under light traffic. |
| `shallow-credit` | 140 | 3 → 3 | −1.3 ± 0.8 | +2.7 ± 1.8 | +0.6 ± 0.2 | Boats, where it is all the credit there is: heal +11 ± 6%. |
| `lent-credit` | not run | | | | | None seen: the valley and the absence were no worse without. |
| `pace-easing` | 140 | 3 → 3 | −0.2 ± 0.3 | +0.5 ± 0.5 | +0.2 ± 0.1 | Boats: heal +3%. Valley: none. Not run at full size. |
| `credit-both-ways` | 140 | 3 → 3 | +0.0 ± 0.1 | +0.2 ± 0.3 | +0.0 ± 0.0 | Boats: heal +4%. Valley: spread +8%. |
| `credit-window` | 140 | 3 → 3 | −0.6 ± 0.4 | −2.2 ± 1.0 | +0.2 ± 0.1 | None seen, nor on the valley. |
| `side-lanes` | not run | | | | | **Valley:** spread +31%, SOS +12%. |
| `early-pace` | not run | | | | | [batching.md](batching.md) |
| `starved-gauge`, `starved-credit` | not run | | | | | Only with real processes: [drill.md](drill.md#a-starved-node-is-not-a-slow-radio) |

### Repair

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `grafting` | 708 | 21 → 20 | +0.2 ± 0.3 | −0.2 ± 0.8 | −1.6 ± 0.1 | **`lure`:** SOS 1.0 → 2.8 s. It costs airtime. |
| `trunk-overdue` | 708 | 21 → 25 | −0.4 ± 0.3 | +0.4 ± 0.8 | +0.1 ± 0.1 | 60 villages: spread +3 ± 3%, which is what [bursts.md](bursts.md) found. |
| `old-wait` | 140 | 3 → 3 | −0.2 ± 0.5 | +0.4 ± 1.4 | +0.5 ± 0.2 | Valley: airtime +3%, SOS +7%. |
| `return-wait` | 140 | 3 → 3 | +0.0 ± 0.0 | +0.1 ± 0.1 | +0.0 ± 0.0 | None seen, nor on boats or the valley. |
| `filling-window` | 708 | 21 → 23 | −0.1 ± 0.3 | +0.4 ± 1.0 | +0.1 ± 0.1 | None seen, nor on the valley. |
| `bridge-window` | 708 | 21 → 21 | +0.0 ± 0.3 | −1.0 ± 0.9 | +0.0 ± 0.1 | None seen. |
| `earned-window` | 708 | 21 → 26 | −0.2 ± 0.3 | +1.5 ± 1.0 | +0.2 ± 0.1 | None seen. |
| `shuffle` | 708 | 21 → 27 | −0.1 ± 0.3 | −0.1 ± 0.8 | +0.1 ± 0.1 | `bluetooth`: saved 6,813 → 5,500, which may be noise. |
| `distrust` | 140 | 3 → 4 | −0.1 ± 0.5 | −1.8 ± 1.5 | −0.1 ± 0.2 | None seen, nor against `drip`. |
| `second-pull` | 708 | 21 → 24 | +0.1 ± 0.3 | +1.0 ± 0.7 | +0.0 ± 0.1 | None seen. |
| `ask-again` | 708 | 21 → 27 | +0.0 ± 0.2 | −0.2 ± 0.5 | +0.0 ± 0.1 | Perhaps misses. |
| `patience-under-load` | 708 | 21 → 21 | −0.1 ± 0.3 | +0.5 ± 0.7 | +0.2 ± 0.1 | `bluetooth`: SOS 3.2 → 4.8 s, airtime +8%. **Boats:** SOS +20%, heal +8%. |
| `held-up-not-pushed` | 708 | 21 → 24 | +0.4 ± 0.4 | −0.2 ± 1.0 | +0.1 ± 0.1 | None seen, nor on the valley. |
| `stall-memory` | 140 | 3 → 4 | −0.6 ± 0.7 | +0.6 ± 1.3 | +0.1 ± 0.2 | 98 worlds of `stalls`: SOS +10%, and a tenth more refused. |

### From push to pull

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `overrun` | 708 | 21 → 24 | −1.0 ± 0.4 | −0.6 ± 0.8 | +0.6 ± 0.1 | A little saved and airtime. `bluetooth`: saved 6,813 → 5,467. |
| `overrun-by-backlog` | 140 | 3 → 3 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | **At full size,** on a later commit: `long-absence` heals in 48.1 s, not 42.6, and `town` at 1,300 a second has a spread of 8.8 s, not 6.0. |
| `sos-swamped` | not run | | | | | [loaded-worlds.md](loaded-worlds.md) |
| `slow-toll` | 708 | 21 → 21 | −1.6 ± 0.5 | +1.2 ± 1.2 | +0.5 ± 0.2 | **Saved.** |
| `sos-only` | 140 | 3 → 3 | −0.1 ± 0.1 | +0.0 ± 0.0 | +0.0 ± 0.0 | Not measured in its case. Its test is a whole simulation of that. |
| `strained` | 708 | 21 → 24 | −0.1 ± 0.3 | +0.4 ± 0.7 | +0.0 ± 0.1 | None seen. `bluetooth`: saved 6,813 → 5,317. Valleys: [backlog.md](backlog.md). |

### The signs of delay

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `queue-sign` | 708 | 21 → 27 | +1.7 ± 0.4 | +2.8 ± 1.0 | −0.3 ± 0.1 | SOS, and perhaps misses. |
| `age-sign` | 708 | 21 → 27 | +8.0 ± 0.6 | +3.7 ± 1.2 | −1.6 ± 0.2 | SOS, and perhaps misses, for 8% of what is saved. |
| `backlog-sign` | 140 | 3 → 3 | +0.2 ± 0.2 | −0.2 ± 0.2 | +0.0 ± 0.0 | **Boats:** heal +29%, and misses on two seeds of three, from none. |
| `returning-grace` | 708 | 21 → 22 | −0.1 ± 0.2 | −0.2 ± 0.6 | +0.0 ± 0.1 | None seen. The mixed town was quicker without, on all four seeds. Not run at full size. |
| `turns` | 708 | 21 → 26 | +4.0 ± 0.6 | +1.9 ± 0.7 | −0.7 ± 0.1 | Perhaps misses, for 4% of what is saved. |

### The forecast

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `narrowest` | 140 | 3 → 24 | +15.9 ± 2.8 | +14.6 ± 3.5 | −3.2 ± 0.6 | **Misses**, and SOS. |
| `hub-copies` | 708 | 21 → 23 | +2.3 ± 0.5 | +0.5 ± 0.6 | −0.4 ± 0.1 | None seen, and it costs 2% of what is saved. |
| `parted-narrow` | 708 | 21 → 33 | +5.7 ± 0.7 | +4.3 ± 1.0 | −1.2 ± 0.2 | **Misses**, and SOS. |
| `excess` | 708 | 21 → 29 | +1.5 ± 0.5 | +2.3 ± 1.0 | −0.4 ± 0.1 | Perhaps misses. |
| `excess-fades` | 708 | 21 → 21 | −1.9 ± 0.4 | −1.3 ± 1.0 | +0.4 ± 0.1 | **Saved.** |
| `large-mesh` | not run | | | | | **Valley:** spread 1.2 → 12 s. |
| `strain` | not run | | | | | Mixed town: none. It is for an overloaded mesh of thousands: [signal.md](signal.md). |
| `narrow-among-many` | not run | | | | | **Mixed town:** 260 → 2,367 refused. |
| `alarm` | 140 | 3 → 3 | +0.0 ± 0.2 | +0.3 ± 0.3 | +0.0 ± 0.1 | None seen, nor in the mixed town. It is for the full mixed valley: [first-trials.md](first-trials.md). |
| `prompt-floor` | 140 | 3 → 3 | −9.7 ± 1.8 | −3.4 ± 2.3 | +1.9 ± 0.5 | **Saved.** |
| `alarm-floor` | 140 | 3 → 4 | −0.4 ± 0.2 | −0.4 ± 0.5 | +0.2 ± 0.1 | **One liar** in the village: none → 1,126 refused. |
| `least-capacity` | 140 | 3 → 3 | −0.2 ± 0.2 | −0.6 ± 1.1 | +0.0 ± 0.0 | **One liar** in the village: spread 0.4 → 2.2 s. |

### The gate

| mechanism | worlds | misses | saved % | SOS % | airtime % | what it gains |
| --- | --- | --- | --- | --- | --- | --- |
| `fair-rate` | 140 | 3 → 56 | +39.4 ± 4.0 | +11.5 ± 3.3 | −2.9 ± 0.5 | **Misses.** |
| `slow-start` | 140 | 3 → 19 | +2.8 ± 1.5 | +4.9 ± 2.2 | −1.0 ± 0.3 | **Misses.** |
| `slow-fall` | 708 | 21 → 21 | +0.8 ± 0.5 | +2.5 ± 1.2 | −0.1 ± 0.2 | None seen, and spread is 8% less without. |
| `luck` | 140 | 3 → 4 | −2.1 ± 1.2 | −4.5 ± 2.2 | +1.0 ± 0.4 | A little airtime. `bluetooth`: saved 6,813 → 5,618. |
| `spare` | 140 | 3 → 3 | −8.3 ± 1.0 | −1.6 ± 0.9 | +2.2 ± 0.4 | **Saved.** |
| `lasting` | 140 | 3 → 6 | +4.5 ± 1.0 | −1.1 ± 1.6 | −0.5 ± 0.2 | Perhaps misses. It also refuses sooner. |
| `small-caution` | not run | | | | | [loaded-worlds.md](loaded-worlds.md) |
| `cut-off` | not run | | | | | [loaded-worlds.md](loaded-worlds.md) |
| `ended-burst` | not run | | | | | [loaded-worlds.md](loaded-worlds.md) |
| `drain` | not run | | | | | [ended-bursts.md](ended-bursts.md) |
| `drain-once-ended` | not run | | | | | [ended-bursts.md](ended-bursts.md) |
| `no-drain-cut-off` | not run | | | | | [ended-bursts.md](ended-bursts.md) |
| `upkeep` | not run | | | | | [ended-bursts.md](ended-bursts.md) |
| `no-upkeep-draining` | not run | | | | | [ended-bursts.md](ended-bursts.md) |
| `no-spare-after-overload` | not run | | | | | [loaded-worlds.md](loaded-worlds.md) |
| `spare-by-risk` | not run | | | | | [loaded-worlds.md](loaded-worlds.md) |

## What is left undone

**30 mechanisms stayed with no gain seen in the worlds,** some with evidence from elsewhere and some with none. These measures find a change of about 1% in sends saved, 2% in SOS, or half as many misses again. A rule for one phone in 40,000 is beneath them.

Nine were tried together: `missed-sign`, `parted-sign`, `overdue-pulls`, `fresh-finds-at-once`, `hurried-window`, `overrun-by-backlog`, `pace-easing`, `returning-grace` and `fresh-over-hurry`.

| measure | with them | without |
| --- | --- | --- |
| 1,667 worlds: misses | 39 | 29, and 0.6 ± 0.3% more saved |
| boats, seeds 11 to 20: misses | 3 | 1 |
| `hub`, 8 seeds: misses | 1 | 0 |
| mixed town: misses, and refused | 0, 260 | 1, 142 |
| absence: heal p99 | 46.7 s | 47.7 s |

The first seven were then deleted from `84f051d`, and run on fresh seeds: 21 misses with them and 24 without in 792 worlds, and 6 and 8 on 24 seeds of boats. Six of those healed after the real deadline either way, which [signal.md](signal.md) explains. Only two of the deletions were kept, for the reason below.
The next to try, each at full size, are `overdue-pulls`, `hurried-window`, `hurry-by-sender`, `return-wait`, `lent-credit`, `bridge-window`, `drain-in-turn`, `second-pull` and `slow-fall`.

The thirty were tried again later: [fewer-mechanisms.md](fewer-mechanisms.md).

## Wrong guesses

- **That a mechanism which does nothing in small worlds does nothing.** `overrun-by-backlog` changed one world of 140, did nothing for boats, and was nearly deleted. At full size it is worth 5 s of healing.
  So "none seen" is a reason to measure at full size, and none to delete.
- **That `patience-under-load` could go,** since 708 worlds did not miss it. With it and eleven others off, SOS p99 on ten seeds of boats rose by 26 ± 4%, and alone it accounts for most of that.
- **That trains are free.** The later and the faster ones each add 4 to 5% to the airtime of a small world.

Switching off `link-window` also found a crash that had nothing to do with it. After 64 unanswered probes a train had nothing to send ahead of it, and the node panicked. Any neighbour that never acknowledged could do that.
`TestNeighbourThatAcknowledgesNothingIsFoundSlow` keeps it fixed.
