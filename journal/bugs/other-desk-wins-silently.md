# Another desk's work silently undid this one's

**Found by** a model tester, in a browser. After they met, a call that it had raised was closed, and an order that it had withdrawn was in force.

**Cause.** Both follow the rules for desks that were cut off, but nothing told the desk. **Fix.** Each raises an alert. The rules stay, since releases must agree on them.

**Test.** `TestADeskHearsThatAnotherHasClosedItsCall`, `TestAnOrdersFormKeepsItsWork`. **Cost.** None.

`TestADeskHearsThatAnotherHasClosedTheCallThatItAssigned` holds it for a call with a crew, which is alerted too.
