# `export --follow` spun with no news

**Found by** a model tester.

**How it showed.** After the inbox was read, the export took 61% of a core and the node 40%.

**Cause.** It waited at the last message, and history had grown past that by a note of the node's own.

**Fix.** It waits at the end that the node's status gave.

**Test.** `TestAFollowedExportRestsAfterTheInboxIsRead`.

**Cost.** One more request for each round.
