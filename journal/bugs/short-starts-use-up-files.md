# Many short starts used up the open files, and an SOS was refused

**Found by** [the last outside check](../design/last-check.md#many-short-starts-use-up-the-open-files).

**Causes.** Each file of keys stayed open, outside the bound on files of messages. Each start that saves anything adds one, and merges began only with the first upkeep, a second later.

**Fix.**

1. All files that are kept open for reading are in one pool of 48 (`vfs.Pool`), which chores share. The one that has been idle for longest is closed. Only a read that is under way, as on a hung disk, holds a file beyond that.
2. When the process has no file left, idle ones make way for any open of the store's, such as that of a new log. Before, they made way only for reads.
3. A start waits for a merge of up to 1 MiB, once there are twelve files of keys. Larger merges begin with its first sync, and a clean stop waits for them.

**Tests.** `TestFolderWithMoreFilesOfKeysThanMayBeOpen`, `TestFilesThatAreKeptOpenMakeWayForAnSOS` and `TestManyShortStartsLeaveFewFilesOfKeys`, in that order.

A real node with a limit of 128 files saved one SOS at each start. Each row is one run.

| | starts | most files open, just after an SOS | files of keys at the end |
| --- | --- | --- | --- |
| `1bdd30c8` | the 112th SOS was refused | 127 | 111 |
| now, stopped each time | 1,000 | 48 | 14 |
| now, killed each time | 300 | 47 | 18 |

**What failed.** At first a start also merged a folder that had just been upgraded. On a full disk that cost 129 status messages (`TestLongLogThatFillsItsDiskGivesUpItsOldest`). It now uses only the room that is kept for merges.

**Not built.** Merging alone does nothing on a full or read-only disk. The old list of open files belonged to the store's calls, so a merge would still have opened all of its files at once.

**Left.** Each such start still leaves `log`, `own` and `spare`, and `own` is never deleted or rewritten. They cost no open file and no look-up, but each start syncs them all.
From launch to a saved SOS took about 60 ms at the 20th start and 660 ms at the 1,000th, on busy cores.
