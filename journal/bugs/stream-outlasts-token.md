# An open stream outlasted its token

**Found by** a model tester (`stream_outlasts_token`): a stolen desk token went on getting every message after it was changed.

**Cause.** A token was checked only when a request began. A send could also hold back its body for 20 s.

**Fix.** A role's requests end when its token is replaced, as at a stop, so their clients ask again.

**Tests.** `TestAnOpenRequestEndsWithItsTokenAndNoOther`, `TestASendThatIsHeldOpenDoesNotOutlastItsToken`. **Cost.** None.
