# Android could silence notices

**Found by** a model's reading of Android's source, and of other apps' reports. It has not been seen on a phone, and nor has the fix.

**Cause.** Android 16 groups an app's notifications once there are two, and marks them silent (D4vidDf/HyperBridge#334, binwiederhier/ntfy-android#117). The cooldown in `NotificationAttentionHelper` mutes them in a burst, and for two minutes after a boot or airplane mode, which is when the app catches up.

**Fix.** News has a group of its own with a silent summary, and the category of an alarm, which the cooldown spares. The summary is posted only when it is missing, since Android limits an app's rate of updates.

**Test.** `TestEachNoticeSoundsBesideOthersAndAfterABoot`, on a fake that has those two rules. Before, 3 of 6 sounded, and none after a boot. **Cost.** Do Not Disturb may now let them through, where it allows alarms.
