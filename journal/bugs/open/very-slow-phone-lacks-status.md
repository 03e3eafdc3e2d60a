# A very slow phone lacks status

**Status.** Open: late

**For users.** A phone with a very slow radio lacks status, and can have everybody's refused.

**Tests.** `TestKnownBugHopelesslySlowPhoneLacksStatusThatIsSaved`, `TestKnownBugHopelesslySlowPhoneCanHaveOthersStatusRefused`.

**Notes.** A very slow phone lags while status is saved. [On one draw in eight](../../design/tests-of-luck.md#what-the-draws-found) everybody's status is refused instead. To hold status for it would let one phone stop a county.
