# An open notice stayed verified after its key was removed

**Found by** a model tester. **Cause.** The panel fell back on the notice as it was when opened, once the node no longer listed it.

**Fix.** It shows only what the node lists, and otherwise says that the notice is no longer official here.

**Test.** `TestOpenNoticeLosesItsMarkWithItsKeysTrust`. **Cost.** None.
