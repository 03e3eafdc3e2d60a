# A malformed new token left the old one working, in silence

**Found by** a model tester (`bad_new_token_keeps_old_in_silence`): the desk's token was overwritten with a short one.

**Cause.** The watcher passed over a file that it could not use.

**Fix.** It logs an error, once. The old token works until the file is mended or deleted, or the node restarts.

**Test.** `TestANewTokenThatCannotBeUsedIsReportedOnce`.

**Cost.** None.
