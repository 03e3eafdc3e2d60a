# Give room that nobody takes to those who wait

**The rule below was taken out again, with its tests.** It is at `3272314d`. In a model of the gates with no feedback from delay, it let heavy senders take 1.12 to 1.31
of what the mesh carries, at lags of 1 to 3.5 s. Without it they stay within that. Its first test had shown this, and had been eased. Half the rate of fall
gave at most 1.00, and has not been simulated.

A model ran these trials, in `sim`, beside `1bdd30c8`. "SOS" is the SOS spread p99 in seconds. Seeds 1 to 6 and 12002 served for tuning, and those from 301 did not.
Commit `70987a60` has the switches, and a trace of every origin's gate.

## The problem

Status was refused that the radios had room for. Spare room is divided by a guess of how many origins wait or are starting, and that guess faded at one pace, whatever the mesh showed.

| trace | origins with a line | the guess | allowance left unused |
| --- | --- | --- | --- |
| `town-air` 1, 36 to 60 s | 12 to 19 | 200 to 1,100 | a third to two thirds |
| `phone-town` 2, just after a break | 5 | 170 | three fifths |
| `tidewater-air` 12002, 44 to 60 s | 40 to 80 | 500 to 1,600 | a quarter to a third |

## The design

Origins that were waiting would have taken the room. So while nothing holds them back, the guess falls by the room that is left in each trip of word across the mesh.

Where that trip is over 4 s, the old pace stays. In `tidewater-air` it is 7 s.

## Figures

Cells are before and after. These are of `10e9f4d1`, which lacks the bound of 4 s. The traced scenarios among them have trips of 1 to 3 s, and seldom 4.

| scenario, seeds | status | mean SOS | broke reach |
| --- | --- | --- | --- |
| `town-air`, 301 to 303 | refused: 1.4 to 5.6%, 0.3% | 7.7, 6.8 | 0, 0 |
| `town-air-full`, 301 to 303 | saved: 14.3%, 16.0% | 10.0, 9.0 | 0, 0 |
| `shelter`, 301 to 316 | saved: 23.3%, 23.1% | 3.9, 3.8 | 0, 0 |
| `phone-surge`, 301 to 324 | saved: 47.0%, 49.2% | 9.8, 9.3 | 1, 0 |
| `phone-town`, 301 to 304 | none refused | 16.1, 12.2 | 0, 0 |
| `phone-return`, 301 to 308 | refused: 1, 1 | 9.8, 9.8 | 0, 0 |
| `surge`, 301 and 302 | saved: 57.8%, 57.7% | 1.4, 1.4 | 0, 0 |
| `bluetooth`, 301 | saved: 26.0%, 27.6% | 2.6, 2.6 | 0, 0 |
| `bluetooth-boats`, 301 to 303 | saved: 57.2%, 56.8% | 2.0, 2.0 | 0, 0 |
| 367 `overload`, `unequal` and `plain` worlds from 51001 | refused: 697,611, 696,918; in plain ones 277, 290 | | 0, 0 |

Only `town-air`'s gain is clear of the noise. Its boats heal in 43.1 s for 40.6. `phone-town` 2 refuses none for 10, and since those now wait, its p99 is 33 s for 26.
With the bound it refuses 5, and `town-air` 1 refuses 1 for 150, with SOS at 8.0 for 7.6.

## What failed

| trial | result |
| --- | --- |
| The rule in [the valley's stand-ins](long-valley.md), seed 12002 | *Long* refused 7.8% for 8.3, with SOS at 17.3 for 14.2, and healed in 54 s for 48. *Short*, with the fourth row too, refused 6.7% for 8.8, with SOS at 10.5 for 7.9. Hence the bound. |
| No guess of a starting crowd | `town-air` 1 refused none for 6.3%. `town-air-full` 1 had SOS at 13.3 for 10.3. |
| That guess only once the load has tripled | `town-air` 1 refused 0.3%. `town-air-full` 1 and 2 had SOS at 14.0 and 10.5, for 10.3 and 8.8. |
| Beside the rule, that guess only at four times the last steady load | `town-air` 1 refused 2 status for 4. |
| Lend each line its part of 8 s of spare room, while the mesh is calm | `phone-town` 2 still refused 10. |
| Let one status wait in a lasting overload, while the mesh is calm | The same. |

## What is left

- **`tidewater-air` is not mended,** and was not run to its end. In *short* the lines grow from 64 to 90 s, while the allowance is all used and backlog needs the air. Only what is refused after about 96 s had room.
  A test of the gates modelled that, until [credit](one-admission.md) replaced them.
- **A mesh in pieces may take room that is not there.** *Long* was in pieces from 52 to 88 s, and their trips were under 4 s. So the bound may not cure that run, which was not repeated.
- **`bluetooth` uses its allowance,** so its cause is [another](plentiful-air.md#bluetooth-saves-less). `TestKnownBugFullBluetoothSavesLessStatusThanFits` shows it.
- **The rule can overshoot.** In a model that tells no delay, 130 heavy senders save 1.12 of the mesh in the 26 s after a crowd stops, where they saved 0.78. That is 3 s of queue. `TestKnownBugHeavySendersTakeMoreThanACrowdLeaves` shows it.
