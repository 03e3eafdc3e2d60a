# A call whose close had gone was open, with no sign of doubt

**Found by** a model's reading, and then shown by a test. [A call that outlasts its end](../design/words-with-their-calls.md#what-is-left) was said to be always `partial`.

**Cause.** That mark went by dates. A close from a slow clock is dated before its call, so the node could give it up and still have every SOS since the call.

**Fix.** At a node that has given up any SOS, a call that came live is `partial` once a message that arrived after it has gone. One that came late is if its date is within twice the greatest lag that a trusted key's words have shown.

**Test.** `TestACallWhoseCloseFromASlowClockHasGoneIsNeverSurelyOpen`, which failed before.

**What failed.** To mark every late call is the only rule that needs no evidence. It left almost none unmarked, which `TestEveryReaderShowsEachCallAndNoticeRightOrMarked` refuses.

**Cost.** More calls are `partial` on full nodes. A running index remembers a lag that a fresh one may not find. `TestCallsLeaveWithTheirBodiesAndOldOnesAreMarked` wanted no mark on a call after which an old SOS had come and gone, so that SOS now comes before it.
