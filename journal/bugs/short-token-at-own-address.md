# A short token was refused on the node's own machine

**Found by** a model tester (`short_token_own_address`): with `--api 0.0.0.0:PORT` for both the node and `send`, an SOS got 403. It came with [the guard for short tokens](short-token-beyond-loopback.md), and was never released.

**Cause.** The guard took every `Host` but loopback's for a proxy's.

**Fix.** A request from the node's machine may also name the address and port that it came to, or the wildcard.

**Test.** `TestAShortTokenWorksAtTheAddressThatTheNodeWasGiven`.

**Cost.** A local proxy that rewrites `Host` to that address, and adds no header, looks like a local program, as one that writes `localhost` did.
