# A Cancel that repeated a block with no area left it standing

**Found by** a model tester. It came with [the fix that spares such a block](cap-block-with-no-area.md). A Cancel that copied all of its alert left "Boil all tap water" in force, with exit code 1.

**Cause.** Only the areas of an end were compared.

**Fix.** Records hold a digest of each such block's words, and an end that has them all ends the blocks.

**Tried first.** Only the event and the headline. A model tester showed that a block with no headline, which said that the advice remained, then ended it.

**Test.** `TestAnEndThatRepeatsABlockWithNoAreaEndsIt`.

**Left.** The block stands as before if the end repeats it in only one of its languages, if an earlier release read its alert, or if it has another end than the rest, and then the command exits 0.
A translation with no area stands beside a block that is spared, since a notice's text does not say which is which: `TestATranslationWithNoAreaEndsBesideABlockThatStands` is expected to fail. The command names the notice.

**Cost.** 6 bytes in a record for each such block.

**Test today.** `TestAnOrderEndsOnExactEvidence`. See its story "a block with no area is repeated". The tests that are named above are gone.
