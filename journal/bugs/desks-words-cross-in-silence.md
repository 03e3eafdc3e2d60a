# One desk's word stood over another's, in silence

**Found by** a model, in a browser. [The design](../design/crossed-words.md) has the rules.

| fault | test |
| --- | --- |
| A close stood over a reopening that it had not seen | `TestACallThatOneDeskHasReopenedIsOpenWhenTheyMeet`, `TestACloseDoesNotStandOverAReopeningThatItCrossed` |
| A desk was not told of a close over its note, nor the closer of a triage or a crew | `TestDesksThatMeetHearWhatCrossedAClose` |
| A withdrawal ended a wider order | `TestACutOffDesksWithdrawalLeavesAWiderOrderInForce`, `TestAWithdrawalEndsNoEditionThatItHadNotSeen` |
| Two linked desks sent two boats, since a dialog's card is frozen | `TestADeskIsWarnedBeforeItSendsASecondBoat` |
| A wordless cancel raised no alert while a boat was on its way | `TestADeskHearsOfAWordlessCancelWhileABoatIsOnItsWay` |
