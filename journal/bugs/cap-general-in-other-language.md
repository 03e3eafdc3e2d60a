# A block that `--language` had left out kept a cancelled order standing

**Found by** a model that read [an earlier fix](cap-block-with-no-area.md), with which it came. Only the Spanish had a block with no area. With `--language en` the English order outlived the Cancel for all its areas, with exit code 1.

**Cause.** The notice was marked as having such a block before other languages were left out.

**Fix.** Only blocks that the notice keeps count.

**Test.** `TestABlockWithNoAreaThatIsLeftOutKeepsNoOrderStanding`. **Cost.** None. A notice that `a28b1ab` marked so keeps its mark.

**Test today.** None was found that sets this bug off. The tests that are named above are gone.
