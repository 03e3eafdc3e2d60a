# A second start after an unpacking made followers start over

**Found by** the store's model, in seed 70101248.

**Cause.** A start took in another history's replies to the node's own calls. Their room was full, so it kept them as any other message. It was killed before that history's files had gone, which here were in a pack.
The next start took those replies for ones that history had only heard. It moved them to the end, to no gain, and so refused every earlier cursor.

**Fix.** A reply that is held moves only if there is room to keep it for good.

**Test.** `TestRepliesWithNoRoomToStayDoNotComeAgainAtASecondStart`, which failed without it.

The model excuses a restart of followers while another history's files are there, and does not look inside packs. That is stricter than it means to be, and is why it saw this. It was left so.
