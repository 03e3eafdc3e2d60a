# A snapshot by hard links could lose a file that it had only in the reserve

**Found by** a tester, a model, by reading, while it traced seed 12005571 of the store's model. It came with [the saving of SOS inside the reserve](busy-filler-on-xfs.md), and was in no release. It was not shown on real nodes.

**Cause.** When the node deleted a file that had been in the reserve, it wrote word of that there, also if a snapshot shared the reserve and lacked the file.

**Fix.** No such word goes to a shared reserve. A start within the next minute may then find that file again, as if it had been put back.

**Test.** `TestFileThatGoesStaysInTheReserveOfASnapshot`.

**The seed had another cause: the model was wrong.** Its step "recovery" told the store that the snapshot was gone, so the store rightly emptied the reserve. The model later read that reserve as the snapshot's. It now keeps those bytes at that step, and the seed passes with or without the fix.
