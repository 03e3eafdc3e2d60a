# A moment of full disk took the second copies until a restart

**Found by** a model tester. One bad sector then cost five saved SOS.

**Cause.** The files give way as the limit falls, and only a start worked out what they lacked.

**Fix.** Once all fit again, upkeep searches the log for what they lack, 8 MiB a second, and the syncs add it.

Another tester found that an SOS saved while the disk was full had no copy either, since the failed write was ignored. It is now owed, and tried again.

**Test.** `TestSecondCopiesAreMadeAgainOnceThereIsRoom`, `TestSOSThatIsSavedOnAFullDiskGetsItsSecondCopyLater`. **Cost.** That one reading of the log.

**Test today.** `TestSOSThatIsSavedOnAFullDiskHasTwoCopies`. A `spare` that a full folder has given up is not made again: that is its share of the room. The tests that are named above are gone.
