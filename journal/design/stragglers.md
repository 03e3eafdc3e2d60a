# The slowest hand-overs on shared air

A model ran these trials, in `sim`, with one run to a cell. Commit `4bc958f8` has the variants and the trace.
That notes when each phone was offered each message, asked for it and got it, and prints the way of the slowest.

## The problem

`town-air-full` 11002 broke reach at one phone, and `tidewater-air` 12002 at a walking one. The trace showed four causes of such stragglers.

| cause | seen in the trace | change |
| --- | --- | --- |
| A phone that had asked for SOS alone searched when it changed its mind. Its advert came later, so the status in between was never named to it. | The breach of 11002. Its neighbours had the message at 96 s, and a routine search found it at 116. | A: a neighbour that has withheld status says so, once the phone takes status again. |
| Fresh messages that a search found shared the backlog's lane, and its patience. Backlog could also get ahead of them. | A new link kept one for 16 s, while three others offered it. | B: they have a lane of their own. |
| The ends of a link differ on when a phone came back. It asked for a message as fresh, and was served it as backlog. | Boats got status of 60 s at 85 to 103 s. | C: what is asked for from the last second of an absence is served as fresh. |
| A phone on crowded air measured 2.5 MB/s as 20 to 110 KB/s, and asked for SOS alone. Beside paced backlog, its search for status then stood still. | Up to 12 phones of 4,000 asked so. Three that were traced heard of status 13 to 18 s late. | D: no phone asks for SOS alone on crowded air. |

## Trials

Cells are the slowest hand-over after saving within the steady group, in seconds. The second figure counts hand-overs that came over 14 s after an offer, boats included.

| `quarter-air` | seed 3 | 101 | 102 | 103 | 104 |
| --- | --- | --- | --- | --- | --- |
| before | 8.7; 5 | 14.3; 13 | 16.6; 3 | 10.6; 7 | 9.8; 7 |
| A and B | 10.9; 0 | 16.9; 0 | 13.7; 0 | 10.1; 0 | 9.2; 0 |
| those, and the phone takes that last second for backlog | 11.6; 2 | 11.9; 14 | 9.8; 8 | 10.2; 15 | 10.0; 7 |
| A to C | 20.1; 0 | 10.7; 0 | 21.0; 0 | 10.9; 0 | 13.6; 0 |
| A to D (**kept**) | 8.0; 0 | 8.5; 0 | 8.5; 0 | 8.6; 0 | 11.4; 0 |

Without C, phones gave up on a link's fresh finds 172 times on seed 3, and with it 7 times. A was not run alone.

These cells are before and after. Only 11002, `town-air-full` 2 and `town-air` 101 were traced phone by phone, beside the seeds above.

| run | slowest | messages over 20 s | over 25 s | SOS p99 | heal p99 | status saved, % |
| --- | --- | --- | --- | --- | --- | --- |
| `quarter-air` 105 | 12.7, 7.6 | 0, 0 | 0, 0 | 5.7, 5.5 | 42, 42 | 99.6, 99.8 |
| 106 | 31.3, 10.0 | 228, 0 | 75, 0 | 6.3, 6.3 | 45, **54** | 99.8, 97.8 |
| 107 | 20.4, 13.0 | 2, 0 | 0, 0 | 5.9, 7.2 | 45, 45 | 98.9, 99.1 |
| 108 | 8.2, 9.9 | 0, 0 | 0, 0 | 5.6, 6.1 | 41, 42 | 99.3, 99.3 |
| `town-air` 1 | 13.1, 9.9 | 0, 0 | 0, 0 | 7.6, 7.5 | 36, 43 | 93.4, 94.3 |
| 2 | 16.3, 10.1 | 0, 0 | 0, 0 | 7.7, 7.1 | 43, 43 | 97.2, 97.6 |
| 101 | 10.7, 11.4 | 0, 0 | 0, 0 | 6.5, 7.3 | 43, 42 | 97.3, 98.7 |
| `town-air-full` 11002 | 31.5, 19.7 | 93, 0 | 7, 0 | 11.0, **12.02** | 21, 33 | 15.2, 16.0 |
| 1 | 19.0, **21.7** | 0, 9 | 0, 0 | 10.3, 9.9 | 28, 20 | 17.3, 17.7 |
| 3 | 17.0, 17.6 | 0, 0 | 0, 0 | 7.5, 10.0 | 39, 38 | 12.4, **10.8** |

## What is left

- **`town-air-full` gained only on 11002,** and two of its three runs now miss a bound: 12 s for SOS, and 12% saved. Three runs cannot tell that from noise.
- **`tidewater-air` 12002 was not run again.** Strips of it showed the same delay at boats alone, so the cause at its walking phone is not proved.
- **The gauge is still wrong** at about 20 phones of 4,000. They put their radio at under 1 MB/s, and measure again only after ten minutes.
- **A link's patience grows with the price of the air,** without bound. At a price of 3 s, one kept a fresh status for 11 s.
- **Ages run short,** by 4 to 6 s across a full town.
- **`phone-sos` 12 was late on none of 89 draws,** and before on one of 40. That does not show that its bug is gone.
