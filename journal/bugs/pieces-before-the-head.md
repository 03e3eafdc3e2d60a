# A start that could not write its head shut the next one's inbox

**Found by** the store's model, in seed 63001360.

**Cause.** Under a lowered limit, that start cut a large log into pieces, and gave them its own name. No head had that name, so the next start took them for another history's.

**Fix.** It gives them the name of the start before, as an audit [already did](order-mended-before-the-head.md).

**Test.** `TestPiecesOfAStartThatCannotWriteItsHeadAreNoOtherHistory`, which failed before.
