# A full phone showed a live call with no address

**Found by** a model tester. It is the part of [an earlier find](sos-lacks-its-details.md) that was left open.

**How it showed.** She had typed her address, and pressed SOS for hours. A crew's phone that had given up her first message showed "Still needs help", and nothing else.

**Cause.** An update repeated the call's details but not its words, which would have read as news at every press.

**Fix.** The page repeats them in a key of the trailer, `earlier`. Only a node that lacks the first message shows it. It has all that she has written, so that no address comes without a later move.

**Test.** `TestPhoneThatHasOnlyHerLatestPressKnowsWhereSheIs`.

**Cost.** An update is longer by her earlier words, up to the limit of a body, and the index keeps them to search. Older nodes ignore the key. A program's updates have it only if the program gives it.
