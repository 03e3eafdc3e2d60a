# `notice withdraw` cut a long reason, and said nothing

**Found by** a model tester (`long_reason_is_cut`). "Do NOT go back to Mill Lane" was lost from the end of 2,100 bytes.

**Cause.** The desk's own withdrawal used the encoder for relayed ones, which cuts to fit.

**Fix.** It is refused, with the limit.

**Test.** `TestAWithdrawalIsRefusedRatherThanLoseTheEndOfItsReason`.
