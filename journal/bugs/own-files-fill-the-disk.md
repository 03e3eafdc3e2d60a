# Tiny files of own messages filled the disk

**Found by** a model tester (`own_files_fill_the_disk`). A folder of 2 MB took 10.4 MB.

**Cause.** Each segment with an own message left a file for good. The limit counted its bytes, but it takes a whole block. So do the copies of others' messages.

**Fix.** Small files of own messages are copied into packs, and each original is deleted once its copy has been read back. The part-filled blocks of all other files count when the store chooses how much to give up. They never count when it decides whether to take a message, so they keep no SOS out.

**Tests.** `TestScatteredOwnMessagesKeepToTheLimitInBlocks`, `TestPowerCutAtEveryStepOfPacking`, `TestEarlierReleasesSmallFilesArePackedAndItsStartPushesNothingOut`, `TestARestoreBringsBackPacksAndKeepsLaterOnes`, and the model's `TestLivesOnADiskOfBlocksKeepEveryPromise`.

**What failed first.** Commit 522d6cc4 failed 5 of 1,881 lives of that model, by three causes.

| seeds, at that commit | cause | test |
| --- | --- | --- |
| 41000336 | A dead sector was written off by offsets within the packed file, which are not the disk's. So it cost sound messages too. | `TestDeadSectorOfAPackCostsOnlyTheMessagesThatItTouches` |
| 41000673, 41001169 | [An older bug](dead-copy-on-a-full-disk.md) | there |
| 41000458, 41001407 | [The wait for inodes had no end](no-inodes-refuse-sos.md) | there |

A pack also had a check of each file's bytes. A file that was damaged before it was packed passed that, and won over a sound one from a backup. The one with more sound records now wins (`TestSoundFileThatIsRestoredReplacesADamagedOneInAPack`, `TestLeftoverThatCannotBeLookedAtDoesNotReplaceItsCopyInAPack`).

One failed read then let a damaged original win, and the sound copy was deleted. A pack that fails a read now stays as it is for that run (`TestPackThatFailsAReadIsNotReplacedByADamagedLeftover`).

**Not built.** Counting blocks alone would refuse an SOS after 450 short ones in 2 MB. One file that goes on across segments needs marks between them, whose damage would cost more than it hit.

**Cost.** A folder with a pack has version 4, which earlier releases refuse. One with a limit over 100 MB gets none until it has 1,024 small files. The script's folder now takes up to 2.2 MB, and ends with 89 of others' calls. A `cp` of a running folder can miss a file that was packed meanwhile, as it could any other, so originals stay for a further half batch.
