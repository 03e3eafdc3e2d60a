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

**Left over.** Below a long stretch that both hold, or that only the neighbour has, a second difference is underrated until the search reaches it.
Stray differences just below a real one are overrated until then.

No estimate can be sure there: a range that differs by one pair of keys has the same counts as one that differs wholly. Samples narrowed it, but [spoiled the order of a catch-up](samples-fetch-oldest-first.md), and were undone. `catching_up` stays true meanwhile.

**Tests.** `TestKnownBugASearchUnderratesADifferenceBelowASharedStretch` expects 567 keys of 10,240. For the fix: `TestMissingIsAQuarterOfTheTruthWhenTwoGroupsMeet`, `TestSearchKnowsAboutHowManyKeysItHasYetToFind`.
