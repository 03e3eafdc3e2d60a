# A script's claim did not count on a reopened call

**Found by** a model tester. After a crew with a fast clock had claimed a call, and the desk had closed and reopened it, an `on_my_way` with no `seq` counted for nothing. `7fbccfa` counted it.

**Cause.** A close is numbered above every claim, and voids those with lower numbers. A claim with no `seq` is numbered by its date, which the fast clock had passed.

**Fix.** Such a claim counts if it is dated after the close. A fast script's own earlier claim stays void, since the close is numbered just above it.

**Tried first.** Also voiding a claim that arrived ahead of its date. A model tester showed that nodes then disagreed, and that a second close and undo got past the margin.

**Weighed.** A close that names the claims which it voids. It needs a new key in every program that closes, and does nothing for closes that have been sent.

**Tests.** `TestAScriptWithNoSeqTakesACallThatWasClosedAfterAFastClocksClaim`. Expected to fail: `TestAFastScriptsClaimStaysVoidBesideAFasterOne`.

**Cost.** If a script's clock was fast and another crew's faster, the script's claim from before the close counts again, for the rest of its hour. `7fbccfa` counted every such claim.
