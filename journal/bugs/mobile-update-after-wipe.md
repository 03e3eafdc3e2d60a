# After a wipe, an app's news of her call reached no crew

**Found by** a model tester, with an app and a desk as real processes.

**How it showed.** The folder was wiped, the call came back from the mesh, and the app still knew its id. `ActUpdate` returned an id, and every node ignored it.

**Cause.** It was signed with a new key, and only the caller's updates count.

**Fix.** As on the page, it is sent as a new call, with the old one's words and details.

**Test.** `TestAnUpdateFromAWipedPhoneIsANewCall`.

**Cost.** Crews see both calls until a desk closes the old one, whose cancel is ignored for the same reason. The node cannot tell her call from a stranger's, so an app that updates a stranger's call, which did nothing, [now makes a call](mobile-strangers-update.md).
