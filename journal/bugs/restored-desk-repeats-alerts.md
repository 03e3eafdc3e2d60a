# A restored desk alerted to old calls as new

**Found by** a model tester.

**Cause.** The browser asks for what has come since its place in history. A restored folder has other places, so the node tells of every open call.

**Fix.** The browser keeps the ids of the latest 5,000 words that it has acknowledged, and leaves those out.

**Not chosen.** To go by time, or to start at the end of the new history. Either would hide a call that came while the node was being restored. So a call that was already open when this browser first showed the desk still alerts once.

**Test.** `TestARestoredDeskAlertsOnlyToWhatNobodyHasAcknowledged`, which failed with the fix taken out.
