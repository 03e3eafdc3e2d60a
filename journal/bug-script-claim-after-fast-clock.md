# A script's claim did not count on a reopened call

**Found by** a model tester. After a crew with a fast clock had claimed a call, and the desk had closed and reopened it, an `on_my_way` with no `seq` counted for nothing. `7fbccfa` counted it.

**Cause.** A close is numbered above every claim, and voids those with lower numbers. A claim with no `seq` is numbered by its date, which the fast clock had passed.

**Fix.** Such a claim counts if it is dated after the close. Two things keep a fast script's earlier claim void: the close is numbered just above it, or it arrived over a minute ahead of its date.

**Weighed.** A close that names the claims which it voids. It needs a new key in every program that closes, and does nothing for closes that have been sent.

**Tests.** `TestAScriptWithNoSeqTakesACallThatWasClosedAfterAFastClocksClaim`, `TestAClaimThatCameAheadOfItsDateDoesNotPassForOneAfterAClose`.

**Cost.** If two clocks were fast, the slower one's claim from before the close counts at a node that got it only after its date, for the rest of its hour. `7fbccfa` counted every such claim.
