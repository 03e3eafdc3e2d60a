# Which phones to link to

## The problem

Spread time is hops times the cost of a hop, and links decide both. A long link covers more ground but loses a
fifth of its frames. A node sees no positions: only a signal with 6 dB of noise, and a beacon's distance to
the root. Every dial counts against "slots per phone".

## Options

The commit with all of these as variables is `264eba0` (`FarBias`, `TallGain`, `LeafGain`, `MostLinks`). The
runs are of a 15 km valley with its towns thinned: 7,000 phones, 200 messages a second for 12 s, a floor of
1.64 s, one run a row. Rows that should be alike differ by about 0.04 s.

| first links | short cuts to the root | p50 (s) | p99 (s) | airtime ratio | slots a phone |
| --- | --- | --- | --- | --- | --- |
| at random | none | 2.09 | 2.76 | 1.593 | 5.8 |
| weakest signal | none | 1.94 | 2.56 | 1.659 | 6.1 |
| at random | nodes with tall subtrees | 1.92 | 2.54 | 1.611 | 6.8 |
| at random | all nodes | 1.92 | 2.52 | 1.633 | 8.3 |
| weakest signal | nodes with tall subtrees | 1.89 | 2.54 | 1.660 | 6.8 |
| weakest signal | all nodes | 1.90 | 2.56 | 1.672 | 8.0 |
| the same, dialling for four links instead of five | all nodes | 1.87 | 2.46 | 1.662 | 7.8 |

The thin valley could not separate the last five, so we measured the tree itself on `tidewater`, seed 1, at 30 s.
The floor is 266 hops.

| first links | short cuts | longest tree path | dials so far |
| --- | --- | --- | --- |
| weakest signal | all nodes, for two hops | 298 hops | 166,000 |
| weakest signal | tall nodes; leaves only for five hops | 300 | 153,000 |
| at random | the same | 310 | 154,000 |
| at random | tall nodes only | 314 | 143,000 |
| weakest signal, but the second link short (chosen) | tall nodes; leaves only for five hops | 305 | not counted |

## Wrong guesses

- **That the gains would add up.** Signal and distance each take off 8%, and together take off 8%. Both are
  ways to find the same long hops.
- **That every phone had to be greedy.** A trunk node needs some phone far ahead of it to have a good distance,
  so we let leaves dial for short cuts too. It cost 1.2 slots a phone and gained nothing that we could measure.
- **That the longest links are simply the best.** The comparison test in CI failed with a p99 of 2.0 s. One
  walking phone had picked its four farthest neighbours, and walked out of range of all within three seconds.
  Replacing lost links sooner did not help (2.75 s). Making one link a short one did (0.60 s).

## The choice

Weak signals, one short link, and short cuts mainly for nodes with a long way beyond them. Random links would
save about 3% of airtime for about 3% of spread time, and spread time is the headline. Four links may do as
well as five, but they leave fewer ways round a break, and we did not test them under faults.

Planning several links together was tried later, and failed: see [spine.md](spine.md).
