# After a wipe, her cancel did nothing and her page forgot the call

**Found by** a model tester, attacking [the fix for lost calls](lost-call-cannot-be-cancelled.md), which caused it.

**Cause.** A wiped node cannot tell that the call was made under another key, and saves the cancel. The page then put the call away.

**Fix.** It does so only if the node still has the call's key. Otherwise it alerts that the call can no longer be ended.

**Test.** `TestResidentIsToldThatHerCancelCannotReachACallAfterAWipe`. **Cost.** The node still saves that cancel, which no reader counts.

**She still could not end it.** The key is gone, and all else that the call shows is public. Her browser's secret would prove her, but to publish it gives anyone her other calls. So a guest's call now has a `lock`, the digest of a proof that her secret gives for that call alone. Once the wiped node has the call back, her end carries the proof, and readers count it as hers.

The proof works at another shelter too, where the page first said that this one had been reset. `TestResidentWhoMovesToAShelterOfTheSameNameCanCallThere` caught that.

**Tests.** `TestAResidentEndsHerCallAfterAWipe`, `TestTheProofOfOneCallEndsNoOther`, `TestHerEndOfTheCallThatSheMadeAfterAWipeEndsBoth`, `TestResidentHearsHerAnswersAfterHerShelterIsWiped`.

**Cost.** 27 bytes in a guest's call, which are left out if her words fill the message. On a link, a typical call now takes 104 bytes, so `TestCallsAndActsAreShortOnALink` allows that for a guest, where it allowed 87. Earlier releases keep the call open [until a desk closes it](proof-end-open-at-earlier-releases.md), and so does a node that lacks its first message. Once she has used the proof, anyone can end that one call again. A call that was first tried at an earlier release keeps its id only at a node that has that try (`TestARetryOfACallFromBeforeLocksKeepsItsID`). No call that was sent without a lock can be mended.
