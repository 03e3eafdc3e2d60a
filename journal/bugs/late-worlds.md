# Plain worlds 122753 and 700044, and `bluetooth-boats` 7309

**Test.** `TestKnownBugAFewPlainWorldsAreLate`. Neither world is unlucky: with 60 other draws of the radio, 58 and 40 fail. Each is a burst that nearly fills the deadline. The traces are a model's, by `bench/gap`.

**700044** has 109 SOS of 2 KB within 5 s, at 0.3 Mbit/s. One copy takes 6.9 s of a radio, and a branching tree's three take 21 s. Duplicates add 14% and other frames 19%, which makes 28 s.
The slowest message took 14 hops where 7 would do, and waited 23.5 s to be pulled. It came after 34.7 s.

**122753** saves 66 SOS and 42 status just after an outage, at 0.37 Mbit/s, in frames of 128 bytes that cost 228. One copy takes about 4.5 s. The phones take turns at hubs, and the run sends 3.3 bytes for each byte of body.
The slowest SOS took 31 s, nearly all of it waiting for a turn and a pull.

Physics forces neither.

**What failed.** Each of the mechanisms that `bench/ablate` lists was switched off in turn, on six draws of each world. None cured either. The best were `sole-way-in` for 122753 (174 breaches to 95), and `lots` for 700044 (1,099 to 25), which made the other worse.

**`bluetooth-boats` 7309** keeps every promise at `e3c66b8`, healing in 57.8 s, and in 53.6 s after [the fix for surrounded phones](surrounded-among-few.md). No cause was removed: any change of timing moves a seed by that much, and
[about one in forty](../../docs/engineer/performance.md#hard-loads) misses.
Valley 2614 heals in 60.2 s, and in 53 to 58 s with three other draws of the radio. `TestKnownBugBluetoothBoatsHealLate` begins with the late draw, and tries up to twenty, so that a change of timing alone does not hide the bug. A draw takes half a minute.

## Worlds that seemed never to deliver

A sweep of 16,658 hard worlds had 29 misses. Four still said "never came" when their duration was raised. But their contacts ended at the old duration, so the mesh was gone.
With the contacts drawn out to 400 s too, every message reaches every running phone in those four, and in three more that missed. The only exceptions are two messages whose origins were wiped within a second of saving.
So these are late, and not lost. Each also misses at `5668655`. The last column is a model's reading of the world, and none was traced.

| world | first late message: saved, came | last hand-over | what is hard |
| --- | --- | --- | --- |
| `unequal` 8001504 | 35 s, 137 s | 201 s | Five of 21 phones have 68 kbit/s, an eighth of the usual. |
| `unequal` 8001189 | 1 s, 131 s | 145 s | Eleven of 90 have 86 kbit/s, bodies reach 2 KB, and a scan shows two phones. |
| `unequal` 8000831 | 77 s, 145 s | 196 s | Crowds come into range at 80 s, under a load of which two thirds are refused. |
| `overload` 8001223 | 65 s, 126 s | 131 s | Overload on Bluetooth, with links that last a minute. |
| `buffers` 9200037 | 81 s, 194 s | 215 s | Hidden buffers at 0.56 Mbit/s, in a sparse mesh of 16. |
| plain 8100238 | 81 s, 112 s | 146 s | Crowds that join late. That message is 0.6 s over its deadline. |
| plain 8116996 | none now | 145 s | Hubs. At `5668655` one message took 43 s. |

## The same seeds before and after tallies, digging and the changes to turns

On the seeds of [the table](../../docs/engineer/performance.md#random-worlds), `5668655` missed in 2 plain worlds and 29 hard ones, and `bedde3d` in 1 and 28. Nearly all are the same worlds, so those changes neither mend nor harm them.
At `5668655`, `hub`, `surge`, `bluetooth-boats`, `mixed-town` and `long-absence` kept every promise on seeds 8,301 to 8,303.

## Five worlds of two links

Of 574 plain worlds from seed 900, reach broke in 973, 1052, 1098, 1269 and 1313. In each of them every phone has two slots, so links take turns.
With four slots all five keep every promise, and with two nothing is lost (`TestLateWorldsOfTwoLinksLoseNothingAndAreOnTimeWithFour`). So they are cases of `TestKnownBugPhonesWithUnderFourLinksAreLate`.
