# A hub with many slots starved its dependants

**Found by** a tester, a model, on real nodes: 90 shelters named one desk with `--max-links 64`. After 90 s the desk lacked 11 to 22 of their SOS, and said that it was current.

**Cause.** The passive view had 64 entries whatever the cap, and phones with a slot keep theirs. So those that waited pushed each other out, and lost the wait that a hub's turns go by.

**Fix.** The view has 9 entries for each slot, and at least 64. Nothing changes for a cap of up to 7.

The spread p99 in seconds, in the simulator on a LAN's figures, for seeds 1 and 2. Each dependant sends one SOS.

| slots, dependants | before | after |
| --- | --- | --- |
| 64, 90 | never | 1.0, 1.0 |
| 63, 80 | never | 1.0, 1.0 |
| 64, 448 | never (2% delivered) | 4.7, 4.6 |
| 48, 150 | 61, 85 | 4.5, 4.6 |
| 16, 112 | 13, 14 | 4.6, 4.6 |
| 7, 200, four times what is promised | 29, 31 | the same |

**Test.** `TestHubOfAnyCapServesAllItsDependants`.
