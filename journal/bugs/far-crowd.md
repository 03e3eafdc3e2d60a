# Status from quiet air chokes a crowd further on

**Found by** a tester, which was a model, in the simulator (`far-crowd`). Farms at the quiet end of a road offer 250 status a second, and a crowd of 300 on three channels must pass it on. Reach broke on three seeds of six. SOS stayed on time.

**Cause.** The farms are told of the crowd, but believe that only once they feel a delay themselves, since it could be a lie. In a trace they allowed themselves 600 KB/s, and saved 100 to 250 for about 10 s
before word of the queue shut the gate. The crowd's slowest phones then took in 10 to 40 KB/s.

**First attempts.** Both are in `updateGate`, for a node whose own crowding is under a quarter and that is told of over a half. Each seed ran once.

| | seeds that broke reach | worst |
| --- | --- | --- |
| as it is | 2 of 4 | 205,894 times |
| what is sure goes by the crowd's radio | 2 of 6 | 142,162 |
| and the most is twice that radio, about 75 KB/s | 1 of 18 | 986 |

The first fails because the origins still double what they hear within seconds, and they hear each other at once.

**Why the second was not taken.** One phone's word then cuts every quiet origin's rate, and `TestWordOfDearAirCountsForACrowdOnlyWhereTheNodeHasSomeSignOfOne` fails.
Its ceiling is also under what twelve channels carry, so by that sum a mesh with room would refuse status.

**Fix.** In a mesh of 251 to 1,499 nodes, an origin on free air believes word of a crowd in three ways. None goes under the floor that it had, so a liar can take no more than before.

1. It starts at that floor, and may send twice the load of the last 12 s, and less as the dearest air's price rises. So the load grows about as fast as word can follow, with no ceiling.
2. While any air has a price, it counts its radio as one in a crowd.
3. It remembers the word for about 40 s. In a trace the farms left the tree for under 2 s, took the mesh for free, and saved 3 MB.

| | seeds that broke reach |
| --- | --- |
| 1 alone | 4 of 4 |
| 2 alone, with a lower floor | 2 of 3 |
| 1 and 2 | 1 of 12 |
| all three | none of 15 |
| as landed, on new seeds | none of 20 |
| as landed, on seeds 7131 to 7133, by the outside referee | none of 3 |

**Tests.** `TestStatusFromQuietAirDoesNotChokeAFarCrowd` and `TestStatusGrowsSlowlyOnWordOfAFarCrowd`.

**Cost.** A sudden load of status waits some seconds longer to be saved, in any such mesh whose air has been full in the last minutes. With 25, 83 and 250 status a second on 3, 12 and 40 channels, none was refused, as before.
The spread's p99 went from 3.1, 5.9 and 8.3 s to 3.2, 6.9 and 8.3, in one run each. On one new seed each, `town`, `town-air` and `phone-town` saved, refused and spread the same as before.

**At all sizes.** The rule was then tried with no bounds on size. The small world is this one with a crowd of 160 and a shorter road. The large one has 1,100 more phones in open country. Each seed ran once.

| world | as it is | with the rule |
| --- | --- | --- |
| 245 phones, seeds that broke reach | none of 6 | none of 6 |
| 1,576 phones, seeds 1 to 6 | 3, up to 46,913 times | 1, 23,286 times |
| the same, seeds 7 to 10 | not run | none |
| `town-air`, `phone-town` and `bluetooth` 301 | | the same figures |
| `town-air-full` 401, messages saved | 4,337 | 4,281 |
| `mixed-town` 301, the spread's p99 | 6.5 s | 11.1 s |

So the bug did not show among 245, and among thousands the rule helps and is no cure. It also fires in `mixed-town`, which has no shared air, and so it would in `tidewater-mixed`.

**On a valley.** `tidewater-mixed` was then run once with the rule, on `3aad1d37`. It kept every promise, and refused nothing. But its spread's p99 was 25.2 s, where the last run without the rule had 19, and saves took 13.6 s at the p99.
That leaves a sixth of the deadline as slack, for a rule that is no cure, and `tidewater-heavy` was not run. So it was not taken.

**Mended again,** with [one admission](../design/one-admission.md). The word now counts by how many phones are short of air, which the tree already counted for its side lanes (`TestWordOfACrowdCountsOnlyWhereManyPhonesBearItOut`).

**Left** (`TestKnownBugWordOfAFarCrowdHoldsNoStatusAmongTenThousand`). A crowd of under a sixteenth of the mesh cannot be told from slow phones' neighbours.
