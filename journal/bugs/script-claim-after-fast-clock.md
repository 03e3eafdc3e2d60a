# A script's claim did not count on a reopened call, and then counted twice

**Found by** a model tester. After a crew with a fast clock had claimed a call, and the desk had closed and reopened it, an `on_my_way` with no `seq` counted for nothing. `7fbccfa` counted it.

**Cause.** A close is numbered above every claim, and voids those with lower numbers. A claim with no `seq` is numbered by its date, which the fast clock had passed.

**Fix.** Such a claim counts if it is dated after the close. A fast script's own earlier claim stays void, since the close is numbered just above it.

That made a bug in the unsafe direction. If a script's clock was fast and another crew's faster, the script's claim from before the close counted again, though its crew had been sent home. Its messages are
just those of a right clock that sets out later, so only the desk can tell. A close or a reopening now names, in `voids`, the claims with no `seq` that it holds and that are dated ahead of its node's clock.

**Tried first.** Also voiding a claim that arrived ahead of its date. A model tester showed that nodes then disagreed, and that a second close and undo got past the margin.

**Tests.** `TestAScriptWithNoSeqTakesACallThatWasClosedAfterAFastClocksClaim`, `TestAFastScriptsClaimStaysVoidBesideAFasterOne`, and the page's `TestDesksCloseSendsAFastScriptHome`.

**Cost.** One optional key, which earlier releases ignore, and which is absent while no clock is fast. It has up to 12 claims of 9 bytes. A close that names none, as an earlier release's or a program's may, leaves the second bug as it was.

**Left.** So it is for a thirteenth fast script on one call, and at a node of an earlier release, which reads no `voids`. With no name in the close, the messages are just those of a right clock that sets out later.
The claim lapses after an hour.

**Fixed** by [the new model of calls](../design/calls.md). The test is `TestNoFastScriptsClaimCountsAfterAClose`.
