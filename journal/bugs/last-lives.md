# What the model's last lives found (partly fixed)

**Found by** the store's model, at `713f4386` and `05bf66f2`, too late to mend safely. [The list of open bugs](open) names the tests.

| seed | what went wrong | cause, and what to try |
| --- | --- | --- |
| 11008756 | A restore left out an own message. | A running copy read the file of own messages before a send, and the log after it. The restored history had closed that log earlier, and takes no own message from beyond a log's end, since a refused send lies there too. **Fixed:** after a restore it takes one that a seal follows. `TestRestoreKeepsAnOwnMessageThatOnlyARunningCopysLongerLogHas`. |
| 11009578 | An SOS was refused on a disk with no inodes. | Only logs with no keys could go, and their keys and their sign each need an inode. Rename the log to that sign. |
| 11008087 | An SOS was refused on a full disk of 3 KB, just as a damaged file of keys was being made again. | Not traced. It has no test. |

A life with more rivals had [an SOS wait for the check of a dead log](busy-filler-on-xfs.md#leads-from-the-model). It has no test either.
