# A short token could be guessed from other machines

**Found by** a model auditor. The manual only advised a long one.

**Cause.** The limit on guesses goes by address, and spared a proxy that ran as the node's user or as root.

**Fix.** With a token of under 12 bytes, the API answers only at loopback's names, on the node's machine, and not through a proxy that says so.

**Not taken.** To refuse to start: an upgraded node would carry no SOS.

**Test.** `TestAShortTokenCannotBeTriedFromAfar`.

**Cost.** Programs on other machines get 403 until the token is made longer. A tunnel of the node's own user looks like that user.
