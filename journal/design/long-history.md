# A desk with a long history

## The problem

History is 10 million messages after 14 hours at 200 a second, with a million calls. At `d15e774e`:

- A new desk's screen timed out for 540 s of a catch-up of 555. A live SOS took 311 s to show, and a triage 600 s.
- With no index, a triage or a sign-on waited 124 s, and the orders 22 s.
- One more trusted key stopped every page for 66 s, though it had signed nothing.

## The causes, and what was done

| Cause | Change | By itself |
| --- | --- | --- |
| The index got 64 messages, or one old message of a call, for each hold of the lock that a catch-up keeps busy. It had 12% of the CPU, with any number of threads. | `store.Plain` reads whole logs with no lock. It gives only an unbroken row of records that pass their checks, and leaves all else to the old path. So no rule about damage is written twice. | Not timed alone. With it the index keeps up with the catch-up, so the next two rows seldom act there. |
| Messages were filed in order of arrival. | Past 20,000 behind, each step first looks through the latest for live SOS, or for notices. Filing was already free of order, and safe to repeat. | A live call shows at the first read (`TestALiveCallIsFiledAheadOfALongCatchUp`). |
| Each reader took a step of 20,000 messages, and waited for the others'. | A step ends after any 3,000 while another reader waits. | Not timed alone. |
| An act waited for all of history, in case of a join. | `index.ReadGroups` searches the unread part for one call and those joined to it, and files them out of turn. Nothing is older than a call that was heard live, so for those it searches next to nothing. A sign-on searches for all sign-ons, once. | With a million messages: a triage in 0.8 s, and the oldest call's in 1.7 s, where the whole took 11.5 s. |
| That search parsed and hashed each message. | `Sift` looks at the bodies in place. | The oldest call's, from 1.7 s to 0.5 s. |
| Orders were found by reading all of history. | The store's own list of them is filed first. | They show at the first read. |
| A change of trust folded every closed call again, in one step. | Each call is linked under the keys that acted on it. Only those are folded, 2,000 a step. | A key that has signed nothing has no message read. |
| It also searched all history for the new key's clock. | That is done only once the key has a notice. | The same. |
| Each list passed over every call. | Open calls have their own tables, and ended ones a count. | See the figures. |

The figures in that table are one run each, on a machine with two to four times its work.

## Before and after

Two million messages, by `bench/desk` on seed 42. One run each, on 32 cores and one disk that about ten such runs shared. The mesh's own changes are in the second column too. The rate is owed to those, which check signatures on several cores.

| | `36fe42f6` | `fa5fb1c0` |
| --- | --- | --- |
| A catch-up's slowest screen | 71 s | 1.7 s |
| Its slowest triage of a live call, and of an old one | 148 s, 93 s | 2.4 s, 1.0 s |
| Messages a second | 13,300 | 27,800 |
| With no index: the screen, and the orders | 9 s, 8 s | 0.4 s, 0.8 s |
| A triage or a sign-on then | 35 s | 0.4 to 0.7 s |
| The whole rebuild | 35 s | 20 s |
| The screen after one more key | 20 s | 0.05 s |

## Ten million, at first

One run each, side by side on 32 cores, at `545f25f2` with the trial of signatures below. Every run ended with the right ids or counts.

| | `d15e774e` | `bench/desk` | `catch_up.py` | The aim |
| --- | --- | --- | --- | --- |
| The whole catch-up | 550 s | 340 s | 334 s | No slower, and if possible 275 s |
| The screen timed out for | 540 s | never | never | never |
| The slowest live SOS | 311 s | 2.3 s | 2.9 s | 2 s |
| The slowest triage | 600 s | 1.8 s | 4.4 s | 1 s |

**The last two aims were missed, and so was half the time.** At `fa5fb1c0` the slowest triage had been 4.7 to 6.5 s. With a third of a core, a desk that had been away for an hour took 229 s, and 13 s over one triage.

### Why a triage waits

Stacks of the act, and of whoever held the index's turn, were sampled each 50 ms. That should have come before the first two changes.

| Cause | Change | By itself |
| --- | --- | --- |
| A step that had filled its memory waited for two saves, and held the turn. | Steps shrink to 100 messages and what is urgent. Those who want all of history wait out of turn. | With a save that takes minutes, an act waited 3 min, and now under 1 s (`TestASlowSaveHoldsUpOnlyThoseWhoWantAllOfHistory`). |
| Far behind, each of an act's turns filed 3,000 messages or more. | A reader leaves history to whoever is reading all of it, who yields after each page. | **With the first, no gain in the first 50 s of 3 million:** the slowest took 2.5 and 2.7 s, for 2.3 to 3.0. I had guessed that these two were all. |
| An empty segment counted as one that had lost messages. So the index read most segments again when they closed, and then passed over every call. A desk with live traffic did so too. | It has no version. | That was a fifth of the samples of the turn's holder, and is now none. It came after the runs above, and grew with the calls, so they may overstate the waits. |
| Under 20,000 behind, each reader files all that is new. While the catch-up brings only SOS, that is a few thousand, and an act takes three turns behind other readers. | [Acts go first.](#acts-go-first) | |

### Why it took 340 s

The thread that takes messages in is busy or waits for its lock nine tenths of the time, at about 24 µs a message. Of 16 s of its CPU, the store had 4.6, signatures 3.9, and unpacking 3.8, since each message is unpacked twice. The holder's thread is busy for three fifths.

| Tried, over the first 50 or 60 s of 3 million | Messages a second | |
| --- | --- | --- |
| No threads for signatures | 19,800 to 21,000 | Three runs |
| Three of them | 29,800 to 31,200 | Three runs. They stay. |
| Eight threads in all, for four | 27,600 to 29,400, for 28,100 to 30,500 | Three runs each. No gain. |
| Each 20 signatures handed on as soon as they are unpacked, with the ledger's change | 27,100 and 31,400, for 24,600 to 32,200 | No gain, so it was not taken. |
| The ledger's latest 256 changes gathered apart | Not seen in the whole | A change among 4,000 pending takes 0.9 to 1.4 µs, for 1.5 to 1.9. |

## Acts go first

The first 2 million messages of that catch-up are SOS, which the index files only just as fast as they come. So it stays between 3,000 and 20,000 behind, where no rule for a long history acted. A log of each turn showed the desk's follow-ups, its screen and its board each holding one until they had filed all that was new. An act takes up to seven turns. The block profile had them waiting for the turn, and for the node's lock after that.

A reader now says what it needs (`index/ahead.go`):

| Reader | What it does in a catch-up |
| --- | --- |
| An act | It goes ahead of the queue. From 1,000 behind it searches what is unread for its call, and does not file it. |
| A screen | It files what is live, and up to 8 pages while nobody else waits. It says if that leaves some unread. |
| One that wants all of history | It gives way to anyone after a page. Just after an act's turn its pages have 100 messages. |
| Any other | It gives way to an act after a page, and then comes back, so its answer is as whole as before. |

The first 70 s of 10 million, on seed 82 and a quiet machine of 32 cores. Each row is three runs, beside one other row.

| | Messages | The slowest triage | The slowest live SOS | The slowest screen |
| --- | --- | --- | --- | --- |
| `2fdca9b1` | 1.33 to 1.67 million | 1.7 to 2.9 s | 1.3 to 1.7 s | 1.1 to 1.3 s |
| Only the first and last rows above, and origins by value | 1.49 to 1.88 | 0.87 to 0.97 s | **3.6 to 5.3 s** | **2.6 to 5.4 s** |
| Also 8 threads for 4, and 5 for signatures | 1.65 to 1.93 | 0.93 to 0.98 s | 1.9 to 4.2 s | 3.3 s |
| Also reads of 96 KB for 32, taken in at once | 1.59 to 2.12 | 0.93 to 2.1 s | 2.2 to 3.9 s | 2.0 to 2.4 s |

So the live SOS had been mended already, by the empty segment's version. **My first change only moved the wait.** A screen that gave way went behind a reader of all history, which did not give way to it, and then chased the end of history for 20 pages. The other two rules are for that. More threads gained about as much as the runs differ, and longer reads hold the node's lock longer, so neither was taken from this trial.

**Origins by value.** A link's list of origins interned each key, to share it with other links. Among 20,000 senders that was 7 and 15% of the thread that takes messages in, in two profiles. A real node now keeps 32 KB for each link. It was not timed apart from the index's change, which does not touch that thread.

### Ten million, with all four rules

One run each at `2e306894`, on 32 cores that had no other work. The two newcomers began together, and two more runs joined them after 130 and 200 s. The others followed. All ended with the right ids or counts.

| | `bench/desk`, seed 83 | `catch_up.py`, a newcomer | The same, after an hour away | The aim |
| --- | --- | --- | --- | --- |
| The whole catch-up | 271 s | 287 s | 24 s | 275 s |
| The screen timed out | never | never | never | never |
| A live SOS: typical, slowest | 0.39, 0.78 s | 0.51, **2.6 s** | 0.77, **2.4 s** | 2 s |
| Its triage | 0.42, 0.94 s | 0.32, **1.6 s** | 0.32, 0.58 s | 1 s |
| An old call's | 0.46, **1.03 s** | | | |

The script looks only once a second, and sends its first SOS before the nodes have linked. Its newest call also took 2.1 and 2.3 s, so the slowest SOS is probably that first one. Its slowest triage is not traced. So a triage has no margin.

The mesh's rounds for a node that is short of CPU came in between, so not all of the gain from 340 s is these changes'. **The holder is now near its limit.** Its one thread was 74 to 84% busy at 21,000 to 27,000 messages a second. Over a third of that is reads, since it finds each message in the ledger three times: to list it, to queue it and to send it. That was not changed.

On a machine with four times its work, the rate twice fell to a few hundred a second with the CPU idle, once for 14 s. That is not traced.

`big_desk.py` passed. With no index its screen and a triage took 0.6 s, and after one more key the slowest page 0.6 s.


The current figures are in [what a node costs](../../docs/engineer/node-cost.md#a-desk-and-a-shelter).

## Not chosen

- **To pace the catch-up by the index.** The index is the faster of the two once it can read.
- **To skip to the end, and read the gap backwards.** Live calls lie scattered through a catch-up, which brings the most useful first.
- **To sign on at once, and mend it afterwards.** A sign-on must outrank the crew's last, whose number may be from before the clock was set back. That takes a second pass and a record that outlasts a crash. The search is exact.
- **To keep every key's clock,** in place of the search for one. That is a table of 40,000 entries on every phone, for an event that is rare at a desk.
- **To answer one call's `GET` early.** Its code and its receipts rest on other calls and words. The desk's screen reads the board, which says that it is reading.

## What still grows with history

- A rebuild reads all of it, and the report, the export, the feed, a sign-off and a call's code wait for that.
- An act on an old call and the first sign-on search it, during a rebuild only.
- The list of ended calls passes over those, and so does a search for a check-in that finds one.
- A newly trusted key that has sent a notice, and was never heard live, has all of history searched for its clock. The pages go on meanwhile.

## Rows in place of blocks

`bench/rows` gives both the same million calls, of which nine in ten end, on one thread. The rows have an index by id, and two for open calls, with 64 MB of SQLite's cache. The blocks have none.

| One run, on a machine with nine times its work | Blocks | Rows |
| --- | --- | --- |
| To fill | 45 s | 43 s |
| A call by its id | 31 µs | 15 µs |
| To count the grave calls, for which the rows have an index | 15 ms | under 1 ms |
| A pass that reads each open call's row | 33 ms | 744 ms |
| A search of the open calls | 23 ms | 221 ms |
| The file | 214 MB | 322 MB |

**The blocks stay.** The earlier guess, that rows would make look-ups seven times slower, was wrong: they are faster. But every list is a pass. A call's stage depends on the time, its wait on clocks, and its place on joins and floods, so no index gives the order. Rows would also keep the overlay of changes in memory, which lets a full or hung disk change no answer, and would lose the checksums. They would spare only the splitting of blocks, about 200 lines. A table of open calls that covers every column was not tried, nor was the whole index built on rows.
