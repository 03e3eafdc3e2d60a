# "The danger has passed" undid a crew's "resolved"

**Found by** a model, in a browser.

**Cause and fix.** Every update was a plea. One whose only news lowers her danger from `life` now undoes no claim, unless an update is missing that it may stand for. It still reopens a call if it crosses a close, which ends the call for good and so errs the other way.

**Tests.** `TestOnlyAPleaUndoesACrewsResolved`, `TestHerWordThatTheDangerHasPassedLeavesACrewsResolved`, `TestWordThatTheDangerHasPassedHidesNoPleaThatIsMissing`.
