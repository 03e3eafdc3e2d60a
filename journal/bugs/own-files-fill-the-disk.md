# Tiny files of own messages fill the disk

**Still open.**

**Found by** a model tester (`own_files_fill_the_disk`). A folder of 2 MB took 10.4 MB.

**Cause.** Each segment with an own message leaves a file for good. The limit counts its bytes, but it takes a whole block.

**Test.** `TestKnownBugSmallFilesOfOwnMessagesTakeMoreBlocksThanTheLimit`.

**What failed.** Commit 522d6cc4, which was not merged, counted others' files by blocks of 4 KiB. It copied small files of own messages into packs, 16 to 64 at a time, and deleted each original once its copy had been read back. The store's model got blocks, inodes and faults of single files, and then 5 of 1,881 fresh lives failed. Seeds 41000336, 41000673 and 41001169 lost a message that the damage had missed. Seeds 41000458 and 41001407 waited for ever. None was traced, so the cause may also be older than the packs. The seeds need that commit's model.

**What it would have cost.** A folder with a pack had version 4, which earlier releases refuse. The script's folder held 132 of others' calls, where its control held 236.

**Not built.** Counting blocks alone would refuse an SOS after 450 short ones in 2 MB. One file that goes on across segments needs marks between them, whose damage would cost more than it hit.
