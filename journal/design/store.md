# A store whose files are written once

## The problem

The store freed space by rewriting files that also held the node's own messages. That needed room, reads and time, and names vanished under a copy.
Different histories used the same names, so a start had to guess which files were a backup's. "Given up" was recorded apart from what the files held, so the two could disagree.
It had grown to 12,400 lines, and about twenty open bugs came from those three choices.

## The choice

Copy what must outlive a segment when it closes, and free space by unlinking. Name each file after the start that wrote it. A message is held if a file has it.
[Storage](../../docs/engineer/storage.md) describes the result. An engine was rejected earlier: none has range sums, and all rewrite files.

| choice | instead of | why |
| --- | --- | --- |
| A cursor is a message's number | a byte offset | What was given up is a subtraction, also from inside a gap. |
| Readers search a file by number | a table in each file | Nothing more to damage. It takes two or three reads. |
| Checks are salted by the file's name | a salt in a header | Salvaging the salt goes. |
| One ledger of weighted entries, for keys, ids, losses, resumes and "passed" | a B+ tree, filters and a memory | Sums add up across files with no merging, and a failed sync drops one layer. |
| Each kind of chore has its own lane | one chore at a time | A merge that hangs stops no deletion. |

## Numbers

`bench/days` on tmpfs, 250 MB, hour 9. Each is one run on a busy machine, beside a run of the old store.

| | CPU a message | every SOS of the last | every status |
| --- | --- | --- | --- |
| the old store | 95 and 92 µs | 0.41 and 0.37 h | 0.15 h |
| the first version | 69 µs | 0.79 h | 0.10 h |
| merges up to 1/16 of the limit and not 1/32, and no `RWF_NOWAIT` where it is not supported | 38 µs | 0.78 h | 0.10 h |

Reading one page of each ledger file, to learn whether an id is new, was 59% of the first version's profile. The wasted system call was 11% by itself, and only on tmpfs; the old store makes it too.
The two changes were not timed apart. Two gigabytes at hour 72 took 35 µs, and kept 6.7 hours of SOS and every key. A cold cache was not measured.

## What failed

- **An unsynced seal was counted in a closed log's size,** so a power cut looked like damage. It is now left out, and written again by the next sync.
- **The log was synced before the file of own messages.** A cut between them looked like damage too. The order is now the reverse.
- **A mark for how far logs may have been deleted** lagged in crashes and copies. It is now one fact, noted early: the folder has been half full.
- **A log was deleted while its copy was damaged,** and the message came twice. Copies are now read first, and mended.
- **Missed keys went through the log,** at twice their size, so a small relay dropped them and a town claimed to be current. They now go straight to the ledger.
- **Ledger files forget one at a time,** so sums and lists disagreed for a moment. In 2 runs of 7 of the act `forgetful` a link then stayed down for a minute. With forgotten spans left out of the missed keys, none of 12 did.
- **Segments of a fixed size** lost everything to a lowered limit. They now grow with the folder. The price is that files come and go under `rsync` on a young node.
- **Sparing the last file,** so that a follower hears of those before it, kept a call without its end.
- **A model-written test against a plain model** failed 5% of its seeds at first. The worst: the end of history went back once the last segments had been given up whole.

## Wrong guesses

The estimate was 4,000 lines, and it took about 7,400. Failed and hung reads, mending, and the resume did not shrink with the format.
