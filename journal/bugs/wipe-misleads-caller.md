# A wipe misled the caller

**Found by** a model tester. After her node's folder was wiped her card went with no word, her own update was announced as news of a call that she had answered, and a waiting plea was saved under the new key and ignored.

**Cause.** The browser did not record which watched calls it had sent, and an update kept its call once it had one.

**Fix.** Such a call stays on her page, with its answers and alerts, and says that it can no longer be added to or ended. Its words go back into her field.
A waiting plea becomes a new call: see [restore-swallows-sos.md](restore-swallows-sos.md).

**Test.** `TestWipeIsExplainedAndLosesNoPlea`. **Cost.** None.
