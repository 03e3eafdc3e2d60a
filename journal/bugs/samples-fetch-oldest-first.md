# Samples for `missing` made a catch-up fetch old messages first

**Found by** a tester, which was a model, on real nodes (`sample_order.py`, `sample_small_node.py`). A node with 1,400 SOS met one with 16,800 of the same minutes.
2,274 old ones came before thousands of newer ones. At 64 kbit/s, with status, they took four fifths of the first minute. A node of 1.5 MB kept old SOS in the place of newer ones: in one run of two, 177 of the newest 1,680.
`3aad1d37` and `8177236a` fetch the newest first.

**Cause.** It came with a fix for [`missing`](missing-when-groups-meet.md). A long search asked about 16 stretches of 12 keys, evenly spaced, and whatever the answers listed was fetched like any other key.
Where the neighbour has eight times as many, each answer lists up to 256.

**Fix.** The samples were undone. To take them without fetching should give both. That was not built, since it changes the timing of large meshes, and there was no time to run the valleys.

**Test.** `TestCatchUpFromALargerGroupComesNewestFirst` fails with the samples.

**Cost.** `missing` can be too low again, as at `3aad1d37`. The tests of the samples went back into `TestKnownBugASearchUnderratesADifferenceBelowASharedStretch`.
