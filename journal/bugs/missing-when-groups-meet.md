# `missing` was a hundred times too low when two groups met

**Cause.** A search knows only how many *more* keys the neighbour has in each range that it has yet to list. Two groups that were
apart for the same minutes have as many each, so the count was near zero, and `missing` was just the keys already listed.

**Options.** To sample each large range would be exact to a few per cent, but costs asks and changes the order of a search.
The spread of the differences in count among a range's parts is too noisy with 16 parts. To take every differing range as wholly
missing turns one stray message into half of history.

**Fix.** The search notes how many new keys it has lately found for each of its own among them, and expects that of
the ranges below. A stretch that both sides hold thins the share out. Nothing changes on the wire.

**What I got wrong.** The first form counted only new keys beyond the difference in count. Two real nodes still showed a fifteenth of the
truth, since the quicker one had by then fetched the other's keys. To judge a range against its counts as they first were failed one run in two,
when only a part had been fetched.

**Tests.** `TestMissingIsAQuarterOfTheTruthWhenTwoGroupsMeet` and `TestSearchKnowsAboutHowManyKeysItHasYetToFind`.

## A second difference, further down

Below a long stretch that both hold, a second difference was underrated until the search reached it: 567 keys of 10,240. A range that differs by one pair of keys has the same counts as one that differs wholly.

**Fix.** Once a search has listed 256 keys, and over 1,024 lie in ranges that differ, it asks about 16 stretches of 12 keys, evenly spaced (`reconcile/sample.go`). It does so again when a quarter are left.
These are ordinary asks, which any release answers. `missing` goes by the larger of the two estimates.

**What I got wrong.** The first form sampled each large range by itself. But a search splits the low ranges early, into parts that were each too small to sample, so it saw only half.

**Tests.** `TestSearchSeesADifferenceBelowASharedStretch` and `TestMissingCountsADifferenceBelowASharedStretch` both fail without the samples.

**Cost.** A round trip and about 3 KB for each round. A mesh of over 250 nodes samples only a history of 16,384 messages or more, to spare the air when thousands catch up together.

**Left over.** It is an estimate. A difference that lies between two samples, or in a shorter history in a large mesh, counts only once the search reaches it. A search through a full relay takes no samples.
Stray differences just below a real one are overrated. `catching_up` stays true meanwhile.
