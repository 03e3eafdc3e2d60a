# Another tab's late board made her news a second call

**Found by** a model tester. The second call lacked her address.

**Cause.** A board from before her call was saved told every tab that she had none, and the node then went away.

**Fix.** The tabs share a count of saves. A board that was asked for before the latest says nothing of whether she has a call.

**Test.** `TestAnotherTabsLateBoardMakesNoSecondCall`. **Cost.** None.
