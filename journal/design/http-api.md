# What the HTTP API may cost

At peak each of 40,000 nodes hands 200 messages a second to its application over HTTP, inside a budget
of about 250 µs a delivery and 30 MB a node. Every figure here is from a 32-core AMD EPYC VM with a load
average between 25 and 55, so compare only figures of one run.

## A binary inbox: not built

I expected base64 and JSON to matter, and planned a second encoding chosen by `Accept`. I measured
first. `BenchmarkBatch` encodes and decodes a batch of 20: both ends together pay 4.3 µs for a text of 300
bytes, 4.6 µs for a binary body of that size, and 13 to 16 µs at 2,048 bytes. A request costs 68 µs, which
is 3.4 µs a message at 10 calls a second. A free encoding would save 2% of the budget (6% with every body
at the limit), for a second parser to fuzz and document. So there is only JSON.

Real processes agreed. In a chain of 18 nodes on loopback carrying 200 messages a second, a relay with
nobody at its inbox took 491 and 436 µs a message, and its neighbour with a reader took 501 and 463.

## The runtime

The same chain had each setting twice, every node with a reader, for 5,000 messages of 300 bytes:

| setting | µs a message | resident MB | threads |
| --- | --- | --- | --- |
| `runtime.GOMAXPROCS(1)` at start | 501, 463 | 20.3, 20.3 | 8, 7 |
| `GOMAXPROCS=1` in the environment | 494, 459 | 19.6, 19.6 | 7, 7 |
| 2 | 501, 507 | 20.2, 20.1 | 8, 8 |
| 32 | 551, 529 | 21.3, 21.7 | 18, 17 |
| one thread, `GOGC=25` | 473, 446 | 19.5, 19.3 | 13, 13 |
| `GOGC=50` | 468, 441 | 18.8, 18.7 | 7, 9 |
| `GOGC=400` | 467, 439 | 31.3, 30.7 | 7, 7 |

The experiment has a flaw: cost seems to fall along the chain whatever the setting (the same setting gave
501 early and 463 later), so differences under about 30 µs mean nothing. One thread beats 32 by more than
that, and is the default. The collector's setting made no visible difference to CPU, and 400 breaks the
memory target, so it stays as Go sets it. I did not measure what one thread does to forwarding latency
while a slow disk is syncing.

## Metrics without a library

A bare HTTP server, with each candidate, at start:

| | binary | resident | package initialisation |
| --- | --- | --- | --- |
| none | 8.3 MB | 4.6 MB | 0.8 ms |
| VictoriaMetrics/metrics | 8.9 MB | 5.1 MB | 1.7 ms |
| prometheus/client_golang | 12.7 MB | 7.5 MB | 3.0 ms |

The official client takes a tenth of the node's memory. The small one is cheap, but its initialisation
logs to standard error if the Go runtime lacks a metric that it knows, and in one binary that would reach
every command. The node's figures are a snapshot with no labels or histograms, so they are one `Fprintf`
over a table, and the official client's linter reads the result in the tests.

## Strict JSON

`encoding/json` turns invalid UTF-8 and lone surrogates into U+FFFD, and lets a repeated field win. The
node would then sign words that nobody sent. The module form of `encoding/json/v2` refuses all three, so
there is no checking code of our own.

## Stalled and silent clients

History is written in steps, so that a stalled reader holds one step and not a page of 1,000. With 120
streams of 2,000-byte messages that were never read, steps of 16 took the node from 19 to 57 MB, which
was far more than I had guessed. Steps of 4 took it from 18 to 35 MB, and a page of 1,000 still takes 10 ms.

A cap on connections bounds that, but makes a new fault: 256 connections that say nothing would keep an
SOS waiting for a timeout. So followers may take only half, and at the cap the quietest connection is closed.

I had assumed that the quietest connection would be an idle one. Once statuses could [wait](intake.md), every other was busy, and it was
the newcomer, whose request had not been read yet: 67 of 600 simultaneous sends were reset. A connection now has 250 ms of grace. That alone
would let busy clients keep their connections for ever, so at the cap each is also closed after its answer. None of the 600 is then reset,
measured together with the limit of 96 waiting. The page sends its statuses one at a time for a like reason: six that waited took all of a
browser's connections, and held its SOS up for 6.8 s, against 0.1 s now. Only to give them more patience would have made that 26 s.

## Clients that stall in the middle of a request

Closing the quietest connection covered only clients that had not begun a request. 260 that asked for a page and never
read it held an SOS for 88 s, and so would half a body, or a body on a call that takes none. The options:

| | against it |
| --- | --- |
| Shorter timeouts | An SOS still waits one timeout for each 256 in the accept queue, and a slow phone loses its page. |
| A cap for each kind of request | The kind is known only after a connection has been taken, and every new route needs one. |
| At the cap, close the oldest request that is not a send | On one thread, 256 honest pages take over 2 s each, and would all be cut. |
| At the cap, close whoever has kept the server waiting longest | Needs a wrapper on every write. |

The last is one rule for every route. Time is added up over an answer, or reading in sips would beat it. The same 260
now hold the SOS for 0.6 s, the start of the command included. What waits for the node and not for its client has bounds
of its own: 128 followers, 96 statuses and 4 at the inbox's door.

## A long resume

The list was decoded whole, and `null` passed for an id, so 50 MB took more than 512 MB. Refusing `null` would have passed the
case and left the fault: 5 million real ids took 739 MB, and kept an SOS waiting 3.0 s. One long string did the same to the decoder.
Applying steps as they are read needs no file, but `receipt` may come after `have` and changes what the first step does, and a list that
is malformed at its end would have changed the inbox. So steps wait in a temporary file. The same 5 million now take 41 MB and hold an
SOS for 0.7 s at most, but the resume takes 10.8 s against 4.8 s, since each step visits the index afresh (one run each, load average 10 to 20).

## The small send buffer was never set

Under the race detector on a busy machine, an SOS waited 14 to 20 s behind 266 clients that asked for history and did not read it. The doorman was meant to give each
connection a send buffer of 128 KB, but it asked a wrapped connection whether it was TCP, and the answer was always no. So the kernel took 3.9 MB for each client, all of which the node encoded first.
With the buffer set beneath the wrappers, that test takes 1.5 s. Reading 135,000 messages by `history`, `curl` or `export` takes as long as before.

## The rules for connections

This is how it stood at `7c5e9c0`.

The server holds 256 connections. At that cap it closes each one after its answer. It also closes the one whose client
has kept it waiting longest, for a request, a body or to take an answer, once that adds up to 250 ms. Readers take turns at history and at the list of calls,
and once one has waited for 350 ms the newest in that queue is closed, while the others are answered. A request that has arrived is not closed for being unread. So no stalled client and no crowd of readers holds up an SOS.
Up to 64 connections that rest between requests neither count nor are closed. With more, a request can meet a closed one, and must be repeated.
A node that may open fewer than 1,280 files holds a quarter as many connections as that in all. The resting ones go first, and then viewers and waiting statuses.
A request must arrive within 20 s (a resume must not pause that long), and a client that takes under 32 KB in 90 s is dropped. On Linux so is a viewer that has vanished; elsewhere the system decides when. Nothing is
queued for a slow reader: history is read from the store about 32 KB at a time.

The address of `--https` has 2,048 connections of its own, or half of the limit on files. At that cap it first closes those of the network address that has most, if that is over 8 and has had no answer for 2 s.
A client there gets 2 s more to finish a request. An address gets 6,000 handshakes and then 50 a second, and its residents' reads a quarter of the node's time.

A resume's list can have 4 GiB on a node with little memory: all but its last 131,072 ids wait in the
system's temporary folder, at 16 bytes each.
