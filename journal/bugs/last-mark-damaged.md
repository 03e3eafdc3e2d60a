# Damage to the last mark repeated a batch

**Found by** a model tester.

**Cause.** With no seal after it, the damage passed for a torn write.

**Fix.** The seal is written after the sync and before the answer. It is synced too. At first that was done only if no receipt was shown, which left a repeat for an application that then lost its receipt.

**Wrong guess.** Refusing the empty receipt after a torn end would ask for a resume after a plain power cut.

**Tests.** `TestDamageToTheLastMarkRepeatsNothingWithoutAReceipt`, `TestPowerCutAndDamageRepeatNothingOnceTheReceiptIsLost`.

**Cost.** One write of 83 bytes and a second sync for each hand-over. Sends in the same group, and the next group, wait for it.
