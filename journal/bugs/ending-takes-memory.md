# Ending a large exercise took memory for every call

**Found by** a model tester.

**Cause.** The preview held all of its calls, and then all of its answer.

**Fix.** It holds their ids, and reads a hundred calls at a time while it writes.

**Test.** `TestAPreviewOfAllCallsIsNeverHeldWhole`. To end 81,043 calls took the node's peak from 127 to 291 MB before. It now stays at its 129 MB (one run each).

**Cost.** Each call is read twice: the command took 52 s, against 48. A call may be shown with news that came after the preview, and then stays open. The command itself still holds the whole list.
