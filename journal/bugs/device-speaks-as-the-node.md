# A helper's act went out as the caller's or the desk's

**Found by** a model tester, with `crew_speaks_as_the_node` and `helpers_resolved_ends_call`. A crew's `resolved` ended the node's call, and two crews became one.

**Cause and fix.** Every local request was lent the node's empty device. It is now lent only with `side: caller`, and only for calls. The API and the page take a phone's devices from one function.

**Test.** `TestADeviceSpeaksAsTheNodeOnlyIfItSaysThatItIsTheCaller`. **Cost.** The node's own page can no longer take back its programs' claims.
