# A passing fault during a start hid saved SOS

**Found by** a model tester (`unsized_files_hide_saved_sos`). A block of inodes failed for 7 s, and 33 of 40 stayed out of history until the next start. [The fix for a bad inode](bad-inode-no-start.md) had caused it.

**Cause.** The start took each of those files for 4 KiB long, and never looked again.

**Fix.** A file of own messages with that size is measured once it can be opened, and the rest of its messages are added again.

**Test.** `TestOwnMessagesOfFilesThatAStartCouldNotSizeComeBack`, which failed without the fix.

**Wrong guess.** They also seemed to be handed over twice. The script had left out its receipt.

Others' messages in such files [come back too](overlooked-files.md). The application may have to resume its inbox.
