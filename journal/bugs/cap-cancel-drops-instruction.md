# A Cancel's long instruction was left out

**Found by** a model tester (`cap_cancel_drops_instruction`). The same tester read that a headline was dropped beside a text for phones.

**Cause.** Its words are a withdrawal's reason, which is one message, and a text that did not fit was skipped.

**Fix.** If they do not all fit, they are also sent whole as a plain notice of low priority, until 24 hours after its date. For an older Cancel the desk is told instead: a first try sent a notice that had already expired, which `TestCAPAlertsComeToTheSameInAnyOrder` caught. Earlier releases show that too. The headline is kept. The Cancel's own text was not used, since pages show it as withdrawn or not at all.

**Test.** `TestEveryWordOfALongCancelIsShown`.

**Cost.** One more notice for such a Cancel.
