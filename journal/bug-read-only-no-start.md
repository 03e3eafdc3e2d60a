# A node does not start on a read-only disk (open)

**Found by** a tester, a model, on ext4 that was remounted read-only. `5668655` does the same.

**How it shows.** The start fails with "open …/lock: read-only file system". So a node [passes on its history from such a disk](bug-read-only-disk-unreadable.md) only until it is restarted.

**Cause.** `vfs.Lock` opens `lock` for writing, though it has locked the folder itself already. There may be more writes behind that one.

**No fix has been tried, and there is no test.** One needs a mount of its own, as `TestRealFullDisk` has.
