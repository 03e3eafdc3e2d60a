# One log of own messages, which was tried and not kept

## The problem

A node's own messages are in one small file for each segment. Four mechanisms make up for that: packs for the blocks, blank files for the inodes, the reserve's patches for a disk that stays full, and logs that are lifted into memory for the last room.
With their helpers they are about 2,100 lines, and they caused the store's newest losses. One log, whose room is set aside and which every own message goes to, promised to replace them all.

It was to be merged only if it was smaller, no slower, opened every released folder, and passed the store's model and the fault scripts.

## What was built

Commit `e4b6b302`, on top of `bb56e820`. Package `ownlog` gives each run one file, with up to 1 MiB set aside at its end. Each record of each `own` file is an entry there, with a head of 24 bytes that a reader can find after damage.
On a full disk the head and the open segment's log go there too, and stay. Nothing is drained, packed, lifted or renamed from a blank.

It is 1,787 lines smaller, without tests. It reads no earlier reserve or pack. Their readers are about 400 lines, and would have to come back with a migration.

## Why it was not kept

The first three rows are `costs_test.go` of that commit, which runs on both. They follow from the design.

| | the files of today | one log for each run |
| --- | --- | --- |
| Own messages lost of 600, when a running node's copy is unpacked over its full folder of 1 MB | 0 | **578** |
| That folder after 400 runs with one own message each | 1,136 KB, with 225 of others' SOS | 1,756 KB, with none |
| Bytes that can never go, after 20 spells of hand-overs on a full disk, with a reserve of 32 KB | 33 KB | 256 KB, and more with each spell |
| Lives of the model that fail, on the same 1,400 seeds | 0 | 34 |
| The store's quick tests that fail | 0 | 37 of 305, and 18 others were removed |

- **A file that goes on across segments is put back by any copy of it.** Today's files are written once under a name that is never used again, so `tar x` replaces only those of the segment that was open.
  [The guide](../../docs/county/backup.md#with-other-tools) warns that this can lose later messages, but a warning is no reason to lose weeks of them. A folder with room loses none either way, since it has the logs and the spares.
- **A name for each run is a small file for each run.** One name for all runs would let a stopped node's copy replace later messages too.
- **What is written in a log stays there.** A hand-over on a full disk is soon worth nothing, and its room comes back only by a rewrite.

A new log after each 8 KiB cut the first loss to 14. But that is many small files again, each with 1 MiB to set aside. To mend all three takes a rewrite that joins small files and drops dead entries, which is a pack.

Eight of the failing tests are of SOS that are saved today once the reserve is spent, by lifting a log. Most other failures look like the prototype's own: twelve tests panic, most likely as they look for a file by its old name.
The failing lives were not traced. Four of them lost a saved or own message. Speed, the upgrade and the fault scripts were not run, since the first row had decided it.

## Wrong guesses

- That the loss was hypothetical. An earlier study had lost 345 of 390 with one file for each start, and that result stands with any preallocation.
- That the log would hold only own messages. An SOS needs its number in history, and so a head and a seal. A hand-over needs a seal too. So it became the reserve's patches under another name.

## What is left to try

- Drop the promise about unpacking by hand, and have a start refuse a folder whose log is older than its keys. The messages would still be gone.
- Keep the files, and drop only lifting: about 250 lines, and two known bugs. It would refuse an SOS that is saved today, once the reserve is spent.
