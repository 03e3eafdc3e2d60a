# A slow application was told that it had missed messages that it had

**Found by** a model tester's script of read faults, whose counts were too high by 4 to 14 in half of its runs. `5668655` does that too.

**Cause.** A thinned segment counts what is given up at the next entry, and a draft ends a count at the mark. If the application read on while the round was under way, its mark ended up inside a later count.

**Fix.** The draft notes its running count at each place. What is behind the mark when the segment is replaced is taken off, as a listed id is.

**Test.** `TestApplicationThatReadsOnDuringAThinningIsToldOnlyOfWhatItMisses`, which was 156 too high.

**Cost.** 16 bytes for each message of a round, while that lasts.

**Left.** A crash just after the round can lose the correction. A reader of history whose cursor is inside such a count gets all of it, since the node does not know where readers are.

**Test today.** `TestSlowApplicationIsToldOnlyOfWhatItMisses`. The tests that are named above are gone.
