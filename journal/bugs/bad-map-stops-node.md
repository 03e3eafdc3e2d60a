# A half-copied map kept a shelter's node from starting

**Found by** a model tester (`bad_map_stops_node`).

**Cause.** Any fault of `--map` ended the program, also after a power cut with nobody there.

**Fix.** Only a folder's first start fails so. A later one logs the cause, and takes the file up once it is sound.

**Test.** `TestAMapThatHasGoneBadStopsNoStart`, which failed without it. **Cost.** A mistyped `--map` at a node that has run shows only in the log, and as a bare grid.
