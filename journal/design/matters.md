# What matters comes first, and stays longest

## The problem

Catch-up and a full disk saw only kinds and clocks. After hours, nearly every SOS is an act or an ended call. On a link of 100 kbit/s, 240 open calls among 36,000 messages took 309 s.
A newcomer of 200 MB had 959 of 10,000 open calls with a life in danger, and 61,569 closed ones.

## The design

The host gives the node a ranked list of *matters*: groups of places in history. The mesh names their keys to a neighbour that is far behind, and the store keeps them. Neither learns what a call is.
A node with no ranker sends no new byte, so every simulation is as it was. The figures are in [performance](../../docs/engineer/performance.md#catch-up).

### Who knows what is open

| option | result |
| --- | --- |
| The index of calls, read when a neighbour asks | Built first. A relay has none, and took 30 s to make one of 720,000 messages on a busy machine, so 5,143 open calls took 31 s. A full relay of 20 MB peaked at 88 to 99 MB, for 45. |
| The index, always kept up to date | On paper. Every relay would pay that memory, and up to three fifths of its folder. |
| A list in memory that follows arrivals | On paper. A catch-up brings ends before calls, so it must remember every ended call, and read history at each start. |
| A list signed by a desk | On paper. The desk may be cut off, and its list is stale by the time that it is needed. |
| **A survey of the files of SOS, and the index only where that is in use** | Chosen. The same calls took 2.4 s, and the full relay peaked at 43 to 45 MB, before signatures took more threads. |

A survey reads only files that are as new as what the asker lacks, so it costs a fraction of serving those. For a neighbour it guesses by the clocks, since a call that is wrongly named comes with its end.
For the node's own disk a guess could lose an open call. So each call that may have ended is folded by the real rules, once, and 8 bytes remember that. The guess stands in for the first seconds after a start.

### Naming

- The asker pulls pages, and says from when it lacks SOS. A holder that pushed its list would spend 48 s of a slow link on 65,536 keys, for a phone that had missed a minute.
- Named keys go to the front of the lane for old SOS. The lane of orders has a fresh message's patience, and its last key goes first.
- A plea is asked for only once its replies have come, since another link may be quicker.
- Expired notices used to be named with the others, and 2,000 of them would take about 40 s of that link ahead of the open calls. They are now named only to a node that is short of room, which no search would bring them.
- Turns by sender alone put 2,000 false calls, with fresh keys and a slow clock, ahead of every honest one. Now each 256 places of history take turns too, eight calls at a time. Times of arrival would not do, since a late call is dated by its sender.

### While the news is on its way

Ends came first, but 400 of them took 28 s of a slow link, and the phone showed those calls as free meanwhile. No order of fetching can cure that, so the phone now says that it does not know.

| option | result |
| --- | --- |
| Hide such calls | A crew would lose sight of one that is still open, for as long as a neighbour cared to stall. |
| Mark them while `catching_up` | That lasts for minutes of old status, and for good behind a thin line. |
| **Mark them until the list's messages, or all SOS, have come** | Chosen (`catchup/checking.go`). It changes no byte on the air. |

The node gives the index a place in history, and not a flag. A flag would fall before the last messages were synced and filed. The feed leaves the mark out, since it changes with no message.

### Keeping

Before a file of calls goes, those of its messages that are listed are written as a piece, so the folder's version is the same. A piece with an ended call is made again without it.
It needs a new name, which can only be a lower number, so a segment's first two messages get a piece of their own.
Pieces of different segments cannot be merged. So one open call in each segment costs a block each. Those blocks may take half of the room, and 4,096 files is the most.

Five things went wrong on the way. `bench/behind small` showed three, and a test of real nodes on a starved machine the others:

| fault | what it did | cure |
| --- | --- | --- |
| Only unlisted files waited for a list | The newest calls went in their place. | All files of calls wait, or none. |
| Files waited only while a list was being made | Named calls came between two lists, were the oldest, and went at once: 41 of 685 lives were left. | An unlisted victim asks for a list. |
| A search went on past keys that a busy disk had put off | The room ran out before those were fetched. Up to 1,472 calls lacked their ends, and were then kept as open. Before, as many came, and were soon deleted. | A catch-up that cannot keep everything fetches no SOS past a gap. None was left, in 3 seeds. |
| Named calls were pushed out of memory while the disk was busy | They came again only with another list, after 40 s, or never: 6 runs of 150. | They count as orders there, which are fetched again. |
| A survey read a log that had just been deleted | It passed over that log's calls, which were then given up. One run of 90 lost a call, and this is the cause that the code showed. | It reads the segment again from the files that are left. A read that fails leaves the last list standing. |

## The ledger's reads, and more cores

Only files of keys with up to 200,000 messages had a filter, and none after a start. With a million messages and its files dropped from memory ten times a second, a relay made 15.6 reads and fetched 35 KB for each message.
It now makes 1.0 and fetches 7 KB. Filters are not stored, which keeps the folder's version, and are made only once messages come, so a start and an idle node cost what they did.

Signatures of a catch-up are checked by three more threads, in groups of 20, while the node takes in the ones before. That begins only at 32 long reads in a second, since batched live traffic has a few, and a second thread costs a wake-up for each event.
With cores to spare they raise the rate of a catch-up [by half](long-history.md#why-it-took-340-s). With none they gain nothing, and take 28 MB.

## What is left

- A call whose end never comes is kept as open, and `partial`, until others push it out. That takes a node that was away until every neighbour had given the end up, or a disk far slower than its link.
- The search can still bring a call a moment before a claim of the same second, or one from a slower clock. At 20 Mbit/s that was 11 to 17 calls in a run, and at 100 kbit/s at most one.
- A phone with no link shows its calls as it left them, under the notice that it is alone.

## Long runs

**A newcomer of 200 MB** beside 9.8 million messages (`bench/behind -seed 73 full`) ended with all 6,932 open calls with a life in danger, and no ended call without its end. It had 65,536 of the 70,000 open calls, which is the longest list. It peaked at 97 MB.

At `2e306894`, on seed 83 and a machine with cores to spare, it again had every life, but 57,544 open calls, and **13,141 ended calls without their ends.** The lives came after 43 s, for 128 before. The benchmark stopped at 72 s, after 20 s with no message, so the ends may have been still to come. That was not traced.

At `de33cfd5`, where a full node [remembers ends and follows SOS](../bugs/village.md), the same seed left no call without its end. It held every life, but only 43,867 open calls, and peaked at 108 MB. With their claims and updates those are about the 65,536 messages of a list. Why earlier runs held more than their lists is not traced.

**The village** (`bench/days -village -seed 71`) first had phones of 8 MB, and could never have ended. Six phones make all of its traffic, and in the 65th hour one's own messages took five eighths of its limit, so its status was refused.
Only the disks were changed. Each run shared its cores, so its CPU is right to about a fifth.

| Phones | µs for each message and phone, by day | The heap of all seven, in MB | The newcomer |
| --- | --- | --- | --- |
| 8 MB | 978, 1,298 | 13.5, 21.7 | Never came |
| 16 MB | 807, 1,008, 1,084 | 13.2, 19.5, 25.4 | Not checked: a trial of the index that never landed had an endless loop |
| 10 MB, the default | 865, 1,059, 1,753 | 11.7, 19.7, 21.7 | 412 of 436 open calls after an hour. It showed 94 of 23,438 ended ones as open |

That run had [five causes](../bugs/village.md). These are the runs since their fixes, all with phones of 10 MB, on a machine whose load went between 60 and 330.

| Seed, and commit | µs, by day | The heap | Open calls after 30 s | Ended ones shown as open, after 30 s and an hour |
| --- | --- | --- | --- | --- |
| 71, before the fixes, again | 685, 896, 1,661 | 13.7, 22.5, 24.1 | 617 of 617 | 122, 122 |
| 73, before either fix to pipes | 764, 949, 1,022 | 13.4, 23.2, 24.0 | 307 of 307 | 493, 0 |
| 71, as `a12cddcf` | 710, 835, 1,091 | 13.7, 22.9, 24.7 | 421 of 421 | 282, 0 |
| 81, `a12cddcf` | 676, 909, 1,105 | 12.8, 24.3, 26.3 | 294 of 294 | 0, 0 |
| 82, `a12cddcf` | 706, 929, 1,217 | 11.9, 21.3, 22.2 | 293 of 293 | 0, 0 |
| 83, `a12cddcf` | 664, 895, 1,153 | 11.6, 21.6, 22.9 | 288 of 288 | 0, 0 |
| 71, `de33cfd5` | 861, 1,090, 1,311 | 12.0, 21.1, 22.3 | 421 of 421 | 303, 0 |
| 84, `de33cfd5` | 843, 1,068, 1,227 | 12.7, 24.2, 25.3 | 295 of 295 | 0, 0 |

**So the village passes in one run of seven.** No open call is lost, and no ended one stays open. But the third day costs 8 to 31% more than the second, where 15% is allowed, and seed 71's newcomer still shows ended calls while it fetches.
Some of that cost is the machine's. In the third row, checking signatures took 26% longer on the third afternoon than on the second, and in another run no longer. It has not been run on a quiet machine.

At 16 MB the third day's heap is 30% over the second's, which the run does not allow. It rose in one step, between hours 36 and 42, and samples each six hours then stayed between 23.3 and 24.5 MB.
The step is the words of the files that are next to go (`readWords`), 0.8 MB for each phone, which are first read when SOS begin to be given up. A third of the CPU is the scrub, which goes by time and not by messages.

A cold relay of 10 million has not been run.
