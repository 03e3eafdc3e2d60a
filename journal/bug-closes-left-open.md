# Two closes that still go wrong

Both were found by model testers, and are open. In both a call looks less served than it is.

**A desk that has given up a caller's latest update cannot close her call** where others hold that update. Its own list shows the call as closed and partial.
A close names the latest update by its id, so that nobody can answer one in advance, and the desk no longer has the id. Weighed: letting a close cover all updates from before the desk's `kept_since`.
A caller's slow clock would then put her new plea under it, which is worse. Left to try: have the store keep the latest update of each call that it keeps.
`TestADeskThatHasGivenUpTheLatestUpdateClosesTheCallEverywhere` is expected to fail.

The other is [fixed](bug-script-claim-after-fast-clock.md).
