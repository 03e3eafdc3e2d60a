# A start took seconds on a slow card

**Found by** a tester, a model, in [the fix for a power cut after a restore](power-cut-after-restore.md), before any release had it.

**Cause.** That fix synced the files one after another. Its author took a clean file's sync to be nearly free, but ext4 flushes the device's cache for each.

**Fix.** They are synced 32 at a time, and share their flushes.

| a full node of 86 files: seconds from a start to a saved SOS, two starts each | `a28b1ab` | one by one | together |
| --- | --- | --- | --- |
| a flush takes no time | 0.1 | 0.1 | 0.1 |
| 10 ms | 0.18 | 1.1 | 0.27 |
| 35 ms | 0.38 | 3.2 | 0.65 |
| 100 ms | 0.89 | 9.0 | 1.6 |

**Test.** `TestAStartSyncsManyFilesInFewFlushesAndTheTrustedKeysToo`.

**Cost.** What is left in the table: two or three flushes for each 32 files.
