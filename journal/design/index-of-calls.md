# One index of calls, on disk

## The problem

The list of calls lived in memory, and was read from history at each start: 27 s at a desk with 2 million messages, during
which a notice waited too. Past its memory it dropped calls. A shelf brought them back, and the feed guessed what that had
cost each follower. Three open wrong answers came from those guesses. The export avoided them with a second feed of its own.

## The engine

400,000 calls, each a random id and a row of 220 bytes, in commits of 20,000. One run on a busy machine.
A Go map took 1.8 s of CPU for the same, most of it to make the rows.

| engine | added to a stripped binary | CPU to fill | a call by its id | files |
| --- | --- | --- | --- | --- |
| bbolt 1.5.1 | 0.4 MB | 3.9 s | 5 µs | 184 MB |
| Pebble 2.1.7 | 15.1 MB | 2.9 s | 54 µs | 116 MB |
| SQLite (modernc 1.64) | 4.9 MB | 6.4 s | 37 µs | 119 MB |

bbolt came first, until [a disk that hangs](#a-disk-that-hangs) had SQLite take its place. It won on size and on reads, and its mapping makes the system's cache the only one for rows. It has no checksums, and
writes in place. Two things make up for that:

- Each value ends in a CRC, and a panic or a fault inside the engine becomes a rebuild.
- A seal beside the file holds its inode, size and time of change after the last commit. A copy, a link, an overwrite or a
  deletion breaks it, and the file is then never parsed. I first meant to verify the contents at each start. But a torn
  tree can have a cycle, in which bbolt's cursor would grow until the node died. The price is that a faithful copy of a
  folder rebuilds too.

Changes wait in a copy-on-write tree in memory, which readers see merged with the file. So a commit is off every request's
path, a reader holds no lock, and a disk that refuses changes no answer. A history under 20,000 messages has no file at all.

## What is stored

A row for each call, with what lists filter and sort by and the places of its messages, and its words. It is filed under the
place of its last message, so the table is the feed. Bodies are not copied. I made no index for each order: nearest, search
and the sharing out of Latest need a pass anyway, and one pass gives every count.

| was | is |
| --- | --- |
| Eight past standings a call, and the pages that each reader was given | A list "as of" a place folds again the few calls that have changed since. |
| Tiers kept up to date at each message, with a short cut for bulk senders | Latest is shared out when it is asked for. Claims play no part, which is what had put the last caller to speak 221st. |
| Every call looked for again whenever the disk gave up anything | Only the stretches of history whose version has changed are read again. |
| A cursor marked by the message before it, which cost a backward read for each call of the feed | It is marked by the node's bookmark, and so outlasts that message. |
| The export spooled and folded all of history | It reads the feed. |

One thing is in memory alone. A call that the disk gives up holds its place in earlier lists, or their later pages would
skip. A restart between two pages loses that.

## What I did not do

The study proposed that the feed give only the calls that a filter picks, and the ids of the rest. A released follower of
`state=open` would then hold a cancelled call open for good. So the ids are in `left`, which is exact, and a call that the
filter could have picked still comes whole. That rule now rests on all of a call's messages, not on what memory had kept.

## Wrong guesses

- One fill factor of 0.9 for every table. Ids are random, so each split left a page a tenth full: the file was 698 MB.
- Keeping only each phone's latest status. The test that compares a running index with a fresh one showed that they differ
  once that status is given up.
- Telling a list from before a loss from one after it by the second. Both can fall in one.
- Rebuilding at each change of the trusted keys, as the list did. A build turned out dearer than the list, so now only the
  calls with a close or a reopening are folded again.
- That folding on several cores would pay for the disk. A node runs on one thread, and collects garbage early.

## Gains and costs

200,000 calls from `bench/calls`, over HTTP, each release on its default one thread, run one after the other on a busy machine.

| | the list in memory | the index |
| --- | --- | --- |
| from a start to the whole list | 4.6 s | 0.15 s |
| and to every notice | 4.1 s more | under 0.01 s more |
| the node's heap with a page open | 173 MB | 10 MB |
| a screen: latest, and a search | 16 ms, 93 ms | 24 ms, 75 ms |
| the first build, in CPU | 5.3 s | 8.6 to 11 s |
| an export of everything as GeoJSON | 3.2 s, of 111 MB | 7.7 s, of 221 MB |

The feed, for 20,000 short calls, took 136 µs of CPU a call, and 20 µs at `7fbccfa`. Marking cursors by bookmarks brought it to
24 µs. Reading a page's messages together and reusing buffers brought it to 14 to 18 µs. A fill factor for each table took
the file of 1.5 million calls from 698 MB to 583 MB.

Two things are dearer. A build spends a third of its time in bbolt's writes, and much of the rest on garbage. Commits of a
quarter the size cost 11% more CPU, and 62% less memory. A whole export now folds on the node's one thread, not on the
command's many, and its features have every key.

## A file that may not grow

A model tester sent 200,000 calls to a node with `--max-bytes 40MB --calls-memory 8MiB`. Once it was full, no save succeeded again: each asked for the file's size plus its changes, though the changes freed as much as they took. Anonymous memory rose from 38 MB to 107 MB. bbolt reuses a page only after the transaction that freed it, so such a save now goes in steps, deletions first, with the seal off until the last. The same run then peaks at 52 MB (one run each).

## No room

At first the store gave up messages to make room for the index, and an index that was refused even so grew in memory, by 420 bytes a call.
A desk of 24 MB that was upgraded went from 40,871 messages to 35,052. Four things cannot all hold in one folder: its limit, the bound on
memory, every message, and every call listed.

| option | why not |
| --- | --- |
| A smaller row | It only moves the point at which they clash. |
| Refuse lists | A crew would have no calls at all, and nobody could answer one. |
| Drop rows one by one | That was the old list, with its shelf and its guesses. |
| A nameless file in the data folder | It would pass the limit, and hide that from `du`. |

So the index takes only spare room, and otherwise moves to a nameless file in the temporary folder, where the export already sorts. That costs a build at
each start. If that disk is short too, it begins again with the latest messages by date, stops when a quarter of its memory is used, and says so to every reader.
It then [makes each call whole](../bugs/cut-index-lists-ended-calls.md). No code removes a row. Strangers' notices are then left out, or they would push out an order.

## A claim that is given up

A full node that gave up a claim freed its call with no message, and a follower of `untaken` never heard. The loss is now filed as a lapse.
An index that is built later cannot know which claims went, so it files one for each open call from before `kept_since`, unless that is over two hours ago.
So a rebuild can repeat calls, and changes none. A count of claims in the cursor would need no such state, but says only that some claim went, and
every call would have to come again at each loss.

## A clock that is put right

A follower that had asked while the node's clock was fast kept a claim as lapsed. Its cursor then says a time in the future, so the feed gives those calls again,
from the last lapse backwards. A random test of that found two more. A claim that was heard under the fast clock counted again, hours later, as the clock came up to it.
It now lapses for good at the setback, which history's arrivals show. And a follower that was away during the setback heard of no lapse before its cursor's time.

## A disk that hangs

A read of bbolt's mapped file that hangs is a page fault, in which Go cannot hand its one thread on. So the whole node stopped, where a hung read of history stops only its reader.
Through FUSE, an SOS waited all 15 s. Now one is saved and one is relayed meanwhile (`TestHungReadOfTheIndexHoldsNoSOSUp`). Lists and words on a call still wait.

| option | result |
| --- | --- |
| More threads | On paper. They last only until the next collection. |
| Read each page by a call just before it is touched | On paper. The system may drop it in between, and bbolt does not say which page is next. |
| Lock the mapping in memory | On paper. That is 600 MB, and needs a privilege. |
| The index in a process of its own | On paper. Every fold reads history, and a library cannot start one. |
| Pebble, or SQLite with a row for each entry | See [the engine](#the-engine): 15 MB or 5 MB more, and look-ups seven to ten times as slow. Not built. Rows were [timed later](long-history.md#rows-in-place-of-blocks). |
| **SQLite with a row for each block of entries** | Chosen. See [below](#sqlite-in-blocks). |
| A B+ tree of our own that reads by calls | Built at `8fcd4423`, in about 670 lines. It cures the hang, and was not taken. |

That tree is small because changes come sorted and in bulk, from one writer, and a file in doubt is thrown away. With it a new SOS was saved while the index hung, though a word on a call still waited.
Here are 1,480,000 calls in 2 million messages, over HTTP, in turn on four cores of a busy machine. Each is three runs, but the build is one.

| | bbolt, at `04b7b438` | the tree |
| --- | --- | --- |
| from a start to the whole list | 0.47 to 0.54 s | 0.40 to 0.42 s |
| the same, with a cold cache | 0.59 to 1.14 s | 0.48 to 0.53 s |
| a search | 0.54 to 0.74 s | 0.59 to 0.62 s |
| the feed's CPU for a call | 32 to 33 µs | 34 to 35 µs |
| anonymous memory | 16 to 17 MB | 19 to 22 MB |
| the first build's CPU | 139 s | 85 s |
| the file | 657 MB | 470 MB |

The tree was not taken, since the index is meant to stand on a well-kept engine, and it had only its author's tests.

### SQLite in blocks

- **The binding is ncruces'.** It takes a file layer written in Go, so SQLite makes no system call of its own, and it runs nothing at a start. modernc's was not tried again.
- **A row is a block of entries,** of 16 KB where keys come in order and 4 KB elsewhere. SQLite keeps the tree and the free pages, and our code splits and joins blocks. With 4 KB for all, a list took 0.68 s and a search 1.4 s, against 0.49 and 0.89.
- **Blocks leave no gaps between their keys,** and each has a CRC. So damage to SQLite's own pages cannot pass for a missing entry (`TestNoDamagedPageGivesAWrongAnswer`).
- **There is no WAL,** which maps a file and needs room twice. The changes in memory hide what a save is writing, so it need only wait for the readers that began before it. One who hangs on history is [overtaken](../bugs/hung-reader-holds-up-others.md).
- **There is no journal on disk.** A mark in the file is cleared and synced before a save, and set after it. A crash in between costs a rebuild, as a broken seal did. Pages that the disk refuses stay in memory, so a full disk cannot tear the tree.

The same 1,480,000 calls, on a machine with about 1.5 times its work. The first five rows are three runs each over HTTP, in turn. The next three are one run of `BenchmarkDesk` on one thread.

| | bbolt, at `1bdd30c8` | SQLite |
| --- | --- | --- |
| from a start to the whole list | 0.49 to 0.85 s | 0.37 to 0.76 s |
| the same, with the index out of the cache | 0.94 to 2.8 s | 0.42 to 1.1 s |
| a search's CPU | 0.68 to 0.72 s | 0.60 to 1.03 s |
| the feed's CPU for a call | 12 to 19 µs | 13 to 24 µs |
| anonymous and mapped memory after those | 38 to 39 MB, and 620 | 38 to 40 MB, and 23 |
| a list, a search, and 1,000 calls of the feed | 0.33 s, 0.82 s, 23 ms | 0.49 s, 0.89 s, 31 ms |
| the first build | 77 s | 57 s |
| the file | 646 MB | 419 MB |
| the stripped program | 24.3 MB | 29.8 MB |
| a full relay's peak, in each run of `bench/relay -for 68s -rate 800 -bounded -max-bytes 20000000 load`, side by side | 29.2, 28.8, 29.6, 28.6, 28.1 MB | 29.2, 30.4, 29.2, 27.9, 28.0 MB |
| the same with cgo | 31.2, 30.8, 29.8, 29.8, 29.7 MB | 31.7, 31.9, 30.3, 29.8, 30.3 MB |

So a warm list and the feed are dearer, and a cold start, a build and the file are cheaper. A relay never runs SQLite, and one look showed the same anonymous and mapped memory in both.
Both builds pass 30 MB in some runs on so busy a machine.

## Two slow readers

The preview of an ending folded every call that it counted. With 111,386 of 200,000 calls matching, on a machine with three to five times its work, that took 8.6 s, and now takes 0.3 to 1.1 s.

An export kept the node idle while it decoded a page, and now asks for the next meanwhile. GeoJSON of 200,000 calls fell from 8.2 to 9.9 s to 6.9 to 8.6 s, in seven pairs of runs on a busy machine.
Encoding on four threads then gained nothing, nor did a quarter of the collections. The node's one thread is the limit, and its profile is flat: a third folds, and a third encodes.

## A flood of replies

Each step of a reading folded a call whole, so a flood on one call cost by its square. Now a step that meets a call of 64 messages or more
notes only the places, reads on until it has taken in as many messages as such calls had, and folds them once. A view is still exactly one stretch of history.

| one run each, on a busy machine | before | after |
| --- | --- | --- |
| 60,000 replies with 4 MB for the index, read forwards | 59 s | 8.0 s |
| the same, read backwards after a start | 25 s | 4.9 s |
| messages read for 3,000 replies (`TestAFloodOfRepliesIsReadOnlyAFewTimes`) | 151,000 | under 12,000 |

A read that finds one new reply still folds its call whole, as showing that call does. A step also ends once other calls have filled its memory, so a flood among many calls gains less.
A fold that goes on from a saved state would cure both. It was not built: a late message can change what each earlier one counts for.
