# The Unix socket was open to others for a moment

**Found by** a model, reading the code. Its mode was set only after it listened, so under a lax umask another user could connect first.

**Cause and fix.** It is now made under a umask of 077.

**Test.** `TestAUnixSocketIsPrivateFromItsFirstMoment`. **Cost.** None.
