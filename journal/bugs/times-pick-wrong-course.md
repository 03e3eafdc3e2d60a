# Files' times picked the abandoned course of a restore

**Found by** a tester, a model, on real nodes, before any release had it.

**The attempt.** Nothing in the bytes tells [an earlier release's backup from a longer course](abandoned-course-wins.md), or [from a crash](restore-taken-for-crash.md). So `a56c69c` took a file whose ctime was over 2 s past its mtime for one that had been unpacked.
A `tar` of a `7fbccfa` folder then lacked 6 to 124 of 1,514 messages, where it had lacked 1,399.

**How it failed.** `cp -r` gives the backup's files a new mtime, and `chown`, `chmod` or the loss of a hard link gives the folder's old files a new ctime. So the rule was inverted, and not just silent.
A killed node's backup over another course lacked 87 to 92% of its messages: in 8 runs of 8 if a snapshot was removed before the start, and 3 of 8 after `chown -R`. `5668655` lacked none. Our wrong guess was that a change to the whole folder would make all files alike.

**Fix.** The change is undone, since it harmed today's backups for the sake of old ones. Those two bugs are open again, with their tests.

**Test.** None is new: the store can no longer read a file's times. The tester's script was run again.

**Cost.** None against `5668655`.
