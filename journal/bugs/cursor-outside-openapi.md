# The export gave cursors that the API's description refused

**Found by** a model tester, on real nodes. It came with the fix of [the interrupted printing](export-stops-amid-reprint.md), and no release has had it.

**How it showed.** `84_502.bekgl9` did not match the pattern of the feed's `cursor` in `openapi.yaml`, and the export of `a28b1ab` refused it.

**Cause.** The new part had a separator of its own.

**Fix.** It is written `84-0502.bekgl9`. No release wrote a zero after the dash, and the released pattern allows one.

**Test.** `TestEveryCursorHasTheReleasedForm`. The tester's script passes.

**Cost.** None.
