# An SOS that came while the desk was upgraded raised no alert

**Found by** a tester, which is a model, with `upgrade_drops_desks_alert.py`. The call was in the list. No release had it.

**Cause.** The desk's new alerts began at the end of history. **Fix.** They begin where the browser's earlier ones left off.

**Test.** `TestTheDeskIsAlertedToWhatCameDuringItsUpgrade`. **Cost.** Crews' words since the last plea are alerted once after the upgrade.
