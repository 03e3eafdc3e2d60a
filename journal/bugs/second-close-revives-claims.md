# A second close brought back void claims

**Found by** a model tester. After a claim, a close, its undoing and another close, the crew that had been sent home was on its way again.

**Cause.** Claims were void only while no close stood, and a desk's earlier close was forgotten.

**Fix.** While a close stands, the claims before the latest reopening, or before a close that missed the caller's news, stay void. A voice keeps one such earlier close.

**Test.** Three rows of `TestLifeOfACall`. **Cost.** That earlier close is listed among the replies, as outdated.
