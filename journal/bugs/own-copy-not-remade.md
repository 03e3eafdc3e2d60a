# A moment of full disk took the second copies until a restart

**Found by** a model tester. One bad sector then cost five saved SOS.

**Cause.** The files give way as the limit falls, and only a start worked out what they lacked.

**Fix.** Once all fit again, upkeep searches the log for what they lack, 8 MiB a second, and the syncs add it.

Another tester found that an SOS saved while the disk was full had no copy either, since the failed write was ignored. It is now owed, and tried again.

**Test.** `TestSecondCopiesAreMadeAgainOnceThereIsRoom`, `TestSOSThatIsSavedOnAFullDiskGetsItsSecondCopyLater`. **Cost.** That one reading of the log.

**Test today.** None was found that sets this bug off. The tests that are named above are gone.
