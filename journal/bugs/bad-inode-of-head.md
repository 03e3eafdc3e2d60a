# One bad inode, of either copy of the head, refused every SOS

**Found by** a model tester, on a real ext4 (`bad_inode_of_head_refuses_every_sos`).

**Cause.** Nothing is written before the head, and that needed both copies. A bad inode's name cannot even be replaced. That of the file `lock` stopped the start.

**Fix.** One copy is enough if Linux says that the other's inode is bad. An error that may pass still fails, since the stale copy could then be read again. The folder's own lock is enough likewise.

**Test.** `TestBadInodeOfOneHeadKeepsNoSOSOut`, which failed without the fix. Only the script covers `lock`.

**Cost.** The head has one copy until the disk is repaired.
