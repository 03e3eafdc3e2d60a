# Sending crews to the right place

Figures are from a 32-core AMD EPYC VM with a load average of 27 to 47, on 12 of its cores. Options with no figures were not built.

## Orders, and flooders

Every order let only 10 calls of one node go ahead of other senders'. A shelter's node with 40 callers then had a call 17 km away at the top of
Nearest, and the one at 0 m on the second page. The share-out had been designed against one stuck script, and tried only against that.

| option | verdict |
| --- | --- |
| A higher limit, or a limit for each device | No. A shelter has hundreds of phones, a flooder can make up devices, and a script that forwards 911 calls has none. |
| Fold a sender's rows beyond its first three in that order | No. The top row is right, but the fourth nearest call of that script is behind a tap. |
| Strict Nearest and Oldest, naming each sender on the page that has many open calls, which the reader may hide | Chosen. Nothing in the calls tells a shelter from a flooder, and a person reading them can. |

The price is that a flooder at the crew's own position fills Nearest until someone hides it. Latest keeps the share-out: it is the default view, a flooder is always
the latest, and nobody steers a boat by it. It now says how many calls it has set back. A stranger's "resolved" and a full disk's doubt no longer move a call in the strict orders either.

A caller who moves and says where in words loses her distance and bearing. Sorting her last, as a call with no position, would have punished the news that she has gone next door, so she keeps
her place by her last position.

## Claims lapse

One "on my way" hid a call from Not taken for ever. A claim now counts for an hour. That is a judgement, with no data behind it: long enough to cross the valley by
boat, and the error is a second crew, where the other error is none.

A lapse is the first change that no message marks, and both a held list and the feed were built on places in history.

| option | verdict |
| --- | --- |
| A node sends a "lapsed" message | No: every node would, and a cut-off one would not. |
| A timer changes the call's standing | No. On a quiet node the place in history has not moved, so a held list shifts and a follower hears nothing. |
| The standing holds when its last claim lapses, and a list or a cursor names a time beside its place | Chosen. No timer, and the same after a restart. |

The hour runs from arrival. By the sender's clock, a phone set to 1970 could never take a call, and one set to next year would keep it. So two nodes may differ by the time that a claim
took to reach them, and the export had to keep arrival times to agree with the feed. Claims on a call that has ended never lapse, or each old call would come through the feed again.

## Reopening

`close --undo` took back only the word of the same device. Letting any `withdraw` from the office reopen would have let a crew at the desk reopen a call by turning back. A new act would be
shown by older nodes as a new call for help. So it is `withdraw` with one more key, and it outdates every earlier close under that trusted name.

A reopened call must drop the crews that the close sent home, which means ordering two senders. Naming the close's id in each claim is exact, but no existing script does it, and
a crew's node need not trust the desk. So the order is by `seq`: a desk numbers its close above the claims that it has seen, and a crew its claim above the closes. Programs that
give no `seq` fall back on their clocks. A stranger's `seq` above 2^52 is not followed, or one message would leave no number to undo a close with.

My first version numbered every word above all others on the call. Then one crew with a fast clock pushed the caller's updates ahead too, and a script's later update, with no `seq`, lost to them. Each word
now follows only what it must. Claims with no `seq` [go by the close's date](../bugs/script-claim-after-fast-clock.md).

## Two words in one second

A message's time is whole seconds, so two updates with no `seq` were ordered by their ids, and the earlier stood half of the time.

| option | verdict |
| --- | --- |
| By arrival | No: a catch-up comes newest first, so nodes would disagree. |
| A counter in the nonce | No: with an idempotency key the nonce is fixed, and it is part of the id. |
| The node adds a `seq` to the body | No: a retry would be another message. |
| The second word waits for the next second | No: an SOS never waits, and 20 updates would take 20 s. |
| The node dates it a second after the first | Chosen. The time is not part of the id, and older nodes read it rightly too. |

A burst runs ahead of the clock by a second a word, for at most ten minutes. A start [reads those words again](../bugs/restart-misorders-words.md).

## A program with no device

It used to speak for every phone of its node. So a script's "on my way" to a shelter's caller was not counted, and its "resolved", or that of a browser which carried on for it, ended her call for good.
`update` and `cancel` can only be a caller's, so they still speak for all. The other acts are now a helper's. A stored `resolved` of that kind reads as a claim, and the call is open again: nothing
says which was meant, and that is the safe error.

## Cursors

A cursor was a byte offset, and a restored folder has other messages at the same offsets.

| option | verdict |
| --- | --- |
| A random name for the history | No: a backup has the same name. |
| A new name at each start | No: every restart would send all calls again. |
| A running hash of history | Exact, but the store would have to keep it in each record. |
| 31 bits of the id, place and arrival time of the message before the cursor, and of the trusted keys | Chosen. The id alone fails when messages of one size are fetched again in another order. Without the place, a node that was restored within a second had the same message across the cursor, and its follower silently missed 23 calls. |

The answer to a cursor that does not fit is the first page with `missed`, not an error, so a follower that was written before gets every call with no change. A call's `next` stays a number,
since the released Go client decodes it as one. The checked cursor is a new field.

## Ending an exercise

| option | verdict |
| --- | --- |
| One message that closes all before a time | No: it closes a real call from a slow clock, or one that was still cut off. |
| About 50 ids in a message | A fiftieth of the messages, but an older node shows it as a call or leaves the calls open, and the export, the feed and a full disk all take a message to be about one call. |
| One ordinary `close` for each call, with a number that the undo looks for | Chosen. 65 calls take 0.04 s. 10,000 take 1.9 s, and are closed on two neighbours over loopback after 2.4 s. |

On a radio, 10,000 closes are 50 s of the valley's peak traffic, and they travel as SOS. That has not been simulated.

## What it cost

For `go run ./bench/calls -calls 200000`, three runs of each, alternately:

| | before | after |
| --- | --- | --- |
| export, CPU | 9.1 to 10.3 s | 9.4 to 10.3 s |
| reading the index, CPU | 6.0 to 6.6 s | 5.3 to 5.5 s |
| all calls through the feed, CPU | 7.0 to 7.5 s | 7.1 to 8.0 s |
| the page's poll, by latest | 22 to 25 ms | 16 to 19 ms |
| the node's peak memory | 176 to 180 MB | 188 to 191 MB |

As first written, the index took 5.9 to 6.3 s against 5.7 to 6.4, and the poll 26 ms. Half of a list's time was sorting: history is read newest first and was then walked backwards, so each call was the best
so far. Offering every 64th call first took a list from 22 to 15 ms. Making a call's words in one allocation took the index from 5.3 to 6.8 s down to the figure above. Another JSON library was again within the noise.
The feed is slower by its three new fields.
