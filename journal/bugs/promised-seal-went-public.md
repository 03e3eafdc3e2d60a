# A call that her form promised to seal went out in the open

**Found by** a model tester, by reading. **Fixed.**

**Cause.** The form went by what the node had last said, and the node by what it knew when the request came. Between the two, a call can wait in the page while its shelter's laptop is wiped or replaced. A restored node also has no note of the key, and a caller waits only half a second for it to read history. Her name, telephone number, private box and hidden place then went to everyone.

**Fix.** The page keeps the county's public keys with each message, and the node uses them if it has none. To refuse or hold the call would cost the SOS, and to drop her details would lose them. A guest who gives a false key hides only her own words.

**Tests.** `TestACallIsSealedAsHerFormSaidAtANodeThatHasLostTheKey`, and in a browser `TestACallThatWaitsWhileItsNodeIsWipedIsStillSealed`.
