# An SOS that was refused for a full disk was saved after all

**Found by** a model tester (`refused_sos_comes_back`). It got 507, and reached the desk after a restart.

**Cause.** The write could not be cut off again, and the error still said that the disk was full.

**Fix.** While a file of own messages has such a write, the error is that of a failed sync, which means that it may have been saved.

**Test.** `TestSendThatCannotBeUndoneIsNotSaidToBeRefused`.

**Cost.** None.
