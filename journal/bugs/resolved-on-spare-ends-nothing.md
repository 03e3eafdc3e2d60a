# A caller's `resolved` from a restored spare ended nothing, and got a new id at each retry

**Found by** a model tester, with `resolved_on_spare_ends_nothing`.

**Cause and fix.** [A folder that may be a clone](../design/copied-folders.md) signs it with a helper's key, which the writer did not know for its own. It now asks the store whether this folder sent the try. If the request says `side: caller`, the body says so, and is signed as hers. Sending a cancel with it was tried first, and showed the wrong end.

**Test.** `TestARetryFindsATryThatWasSignedAsAHelper`, `TestACallersResolvedIsNoHelpersAnswer`. **Left.** With no side, nothing tells her from a helper on a clone, so it stays a claim.
