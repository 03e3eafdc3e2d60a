# Giving up space beside snapshots, backups and lower limits

The write-once store lost others' history in four ways that had one cause: it deleted by a number that did not say what a deletion would gain.
Each had a known-bug test. Figures are from those tests, on the fake disk.

| case | the wrong number | now | messages kept, before and after |
| --- | --- | --- | --- |
| A clone of a large folder | The limit followed free space, which a deletion did not raise | It falls once for each snapshot | under half; 67,114 of 65,365 |
| An older backup, unpacked over a full folder | The newer files' messages got only spare room | They compete by date | about a fifth; 1,294 of 1,298 |
| A far lower limit | A file was larger than all the room, and a ledger that was about to be forgotten counted in full | The last file is cut into pieces, and the ledger counts at its share | 32; 490 of the 500 that fit |
| The index of calls | Its claim pushed messages out | It grows only into spare room | all |

## Snapshots

| design | one clone | snapshots in turn |
| --- | --- | --- |
| See no sharing | falls to 32 MB | works |
| Spare every shared file, as was done for hard links | works | No old file is ever freed, so new messages get no room |
| Count vain deletions as free space (on paper) | only puts the fall off | works |
| **Delete one old byte for each new one, until the new have all that the disk allows, and then spare the old** | works, for up to 32 MB deleted in vain | keeps every new message, and 40,003 or more of 40,678 |

The kernel says which files are shared: by their links, or by `FS_IOC_FIEMAP`. Asking opens every file, so it is a chore, which runs after a deletion, and only while the disk sets the limit.
The fake disk now answers as XFS does. This design has not run on a real XFS or btrfs; [an earlier attempt](../bugs/clone-spiral.md) with the same call did.
To infer sharing from free space was rejected: btrfs reports it half a minute late, and another program's writes look the same.

## A far lower limit

Splitting the segment would renumber all later ones, with no single step that commits it. Appending its messages again would show them to followers twice.
A file for each message would take a block each. So pieces are one more shelf, which a start reads to learn what they hold.
A wrong guess: whole files were the only cause. A ledger takes 1/28 of a folder, so under that share it alone had every file deleted.

## Names that vanish

A folder with room deletes only merged files of keys, and renames drafts. Both names now stay for an hour.
Files with no name (`O_TMPFILE`) were rejected: Android forbids the link, and a sync before the link is not known to be durable everywhere.

## Two seeds of the model, at `598ac7c`

- **25316 refused an SOS.** A start on a read-only disk could not write its head. The sync that later did woke no chore, so 14 logs stayed unsealed. It now does.
- **25943 passed its limit by 3%.** SOS had been let in while seals failed, and the next start wrote all their copies. A seal now makes no copies that have no room even once all else has gone.
  On a full disk it may also borrow room for its keys from the upper half of the reserve, so an unsealed log no longer keeps an SOS out.

## What is forced

| what | why |
| --- | --- |
| Snapshots that fill the disk have an SOS refused, once the reserve is spent | No deletion in the folder frees a byte, and the snapshots are not the node's. |
| A clone on a file system that does not tell (APFS, ZFS) still shrinks a folder that the disk limits | It looks like another program that takes whatever is freed. A new folder takes half of its disk, so one clone fits. |
| An SOS or a hand-over passes the limit while deletions fail | The other choice is to refuse it, on a disk with room. |
| A spare whose deletion failed goes later with no new look at `own` | It was given up when `own` read well. A deletion in time would have left the same. |
| A full node's files vanish under a copy, and `tar` says that the open log has changed | The disk is finite, and the node is running. |

## The simulator's disk

It now chooses copies, victims and dates by the store's code. That showed a loss which the old policy had hidden: a small folder drew one status in 128,
where thinning kept one in 64. Among 300 phones of 200 KB, 73 of 948 status were then on none. A folder under 1 MiB now draws twice as many.
At 2 MB the same cost a part of the latest status, so larger ones are as they were.
