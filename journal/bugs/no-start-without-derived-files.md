# On a disk that could make no file, a node did not start without its index files

**Found by** a tester, a model, on a full btrfs disk and on ext4 with no inodes. It took an upgrade from `e548390`, which had no `filters0`, or an operator who had deleted the derived files to make room.

**Cause.** `openDerived` ended the start if it could not make a file, though a running node outlasts every failed write to one.

**Fix.** Such a file reads as empty, and each write to it tries to make it (`vfs.Awaited`). Sends are saved meanwhile, as far as the log has room.

**Test.** `TestNodeSavesWithoutTheDerivedFilesThatItCannotMake`. The tester's script passes on both file systems, by both ways in.

**Cost.** The index stays in memory until its file can be made.

**Test today.** `TestNodeStartsWithoutWhatItCanMakeAgainOnADiskThatMakesNoFile`. The tests that are named above are gone.
