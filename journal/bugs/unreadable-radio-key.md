# A bad sector under the radio's key stopped the node

**Found by** a model tester, who made reads of `radio.key` fail. The node did not start, so no SOS could be sent.

**Cause.** Only a missing or short key was replaced. Any other failure to read or write it was fatal.

**Fix.** The radio warns, and runs with a key that it keeps in memory. It leaves the file alone, since the failure may pass.

**Test.** `TestRadioRunsThoughItsKeyCannotBeRead`.

**Cost.** The radio has another address for that run, as it has after a reboot.
