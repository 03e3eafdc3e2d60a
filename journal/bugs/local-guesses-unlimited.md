# Another user could guess a short token without limit

**Found by** a model auditor.

**Cause.** Guesses from the node's machine were never limited, since one program could then shut out the others.

**Fix.** On Linux they are limited if the token has under 12 bytes, except for root and the node's user.

**On the way.** To refuse a short token at the start was not tried: an upgraded node would then carry no SOS.

**Test.** `TestAnotherUserCannotGuessAShortTokenAtWill`.

**Cost.** With a short token, a guesser can shut out the other users and a proxy.
