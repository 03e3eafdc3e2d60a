# A replaced token worked until a restart

**Found by** the model that fixed the removal of keys, looking for the same mistake.

**Cause.** The tokens were read once.

**Fix.** Their files are read each second. A deleted one is replaced after two looks, unless its folder has gone too.

**Test.** `TestAReplacedTokenStopsWorkingWithoutARestart`.

**Cost.** Three small reads a second, with `--https`. A stream that is already open goes on.
