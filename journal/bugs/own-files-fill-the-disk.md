# Tiny files of own messages filled the disk

**Found by** a model tester (`own_files_fill_the_disk`). A folder of 2 MB took 10.4 MB.

**Cause.** Each segment with an own message left a file for good, and only bytes were counted.

**Fix.** Files that can be deleted count by blocks of 4 KiB. Small files of own messages are copied into packs, 16 to 64 at a time, which the store reads under the old names (package `pack`). An original is deleted only after half as many more have come, and after its copy has been read back, so a `cp` that is under way still finds it.

**Test.** `TestScatteredOwnMessagesKeepToTheLimitInBlocks`, the others of `packing_test.go`, and `TestLivesOnADiskOfBlocksKeepEveryPromise`.

**Not built.** Counting alone would refuse an SOS after 450 short ones in 2 MB. One file that goes on across segments needs marks between them, whose damage would cost more than it hit.

**Cost.** A folder with a pack has version 4, which earlier releases refuse. Folders under about 2 MB hold fewer of others' calls: the script's holds 132, where its control held 236.
