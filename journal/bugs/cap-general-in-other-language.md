# A block that `--language` had left out kept a cancelled order standing

**Found by** a model that read [an earlier fix](cap-block-with-no-area.md), with which it came. Only the Spanish had a block with no area. With `--language en` the English order outlived the Cancel for all its areas, with exit code 1.

**Cause.** The notice was marked as having such a block before other languages were left out.

**Fix.** Only blocks that the notice keeps count.

**Test.** `TestABlockWithNoAreaThatIsLeftOutKeepsNoOrderStanding`. **Cost.** None. A notice that `a28b1ab` marked so keeps its mark.

**Test today.** `TestKnownBugABlockInALanguageThatIsLeftOutKeepsAnOrderInDoubt`: **the bug is back**, in a milder form. The order stands with the Cancel's words beside it, and the desk is asked. Places are taken before languages are left out, so that desks with different languages agree. To undo that would let one desk withdraw the block that another has sent. No fix was tried. The tests that are named above are gone.
