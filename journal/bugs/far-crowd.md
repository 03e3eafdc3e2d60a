# Status from quiet air chokes a crowd further on (open)

**Found by** a tester, which was a model, in the simulator (`far-crowd`). Farms at the quiet end of a road offer 250 status a second, and a crowd of 300 on three channels must pass it on. Reach broke on three seeds of six. SOS stayed on time.

**Cause.** The farms are told of the crowd, but believe that only once they feel a delay themselves, since it could be a lie. In a trace they allowed themselves 600 KB/s, and saved 100 to 250 for about 10 s
before word of the queue shut the gate. The crowd's slowest phones then took in 10 to 40 KB/s.

**Test.** `TestKnownBugStatusFromQuietAirChokesAFarCrowd` is expected to fail. It checks that nothing is lost.

**Attempts.** Both are in `updateGate`, for a node whose own crowding is under a quarter and that is told of over a half. Each seed ran once.

| | seeds that broke reach | worst |
| --- | --- | --- |
| as it is | 2 of 4 | 205,894 times |
| what is sure goes by the crowd's radio | 2 of 6 | 142,162 |
| and the most is twice that radio, about 75 KB/s | 1 of 18 | 986 |

The first fails because the origins still double what they hear within seconds, and they hear each other at once.

**Why the second was not taken.** One phone's word then cuts every quiet origin's rate, and `TestWordOfDearAirCountsForACrowdOnlyWhereTheNodeHasSomeSignOfOne` fails.
Its ceiling is also under what twelve channels carry, so by that sum a mesh with room would refuse status.

**Left to try.** Bound the bytes that are on their way, and not the rate: the tree would report how much its slowest large part has had, and origins would run only some seconds of that ahead.
