# A relay without room is a pipe

## The problem

In `long-split`, two villages of full phones meet after six minutes. 130 s later the desks at the far ends, which have room, still lacked 4 to 5% of the messages.
The mesh had sent 13 million requests for single keys to move 2.3 million bodies. Tours, errands, turns for vain errands, tallies, the archive, remnants and stand-ins
each answered a part of "this relay has given up or forgotten". They shared two faults. They looked for bodies key by key, so the cost followed what was lacking, and had to be
held to 1% of a radio. And they looked only three or four hops into a crowd, where the desks are 19 apart.

## Options

| option | verdict |
| --- | --- |
| Never decline to pass a new message on | On paper. It needs back-pressure over a whole tree, and a crash in the middle still needs a repair from end to end. |
| Each relay names its nearest phone with room | On paper. Two desks at each end pick each other. |
| A ring of phones with room along the tree | On paper. It needs no routes, but 800 desks are 800 searches in a row, and a full boat that holds its own calls is in no ring. |
| Every phone replies to a flood | On paper. The caller gets as many replies as there are phones, and cannot tell when it has them all. |
| A flood whose echo keeps the best 32 sources | Built. It takes one record each way on each link, and its end is known. |
| Bodies as opaque records | On paper. Relays would check no signatures, but a second queue would need the first one's priorities. So wants are routed, and bodies are ordinary messages. |

The search from end to end compares what each has *had*. The same search between neighbours, the seek, replaced asking for missed keys one by one.
Keys that nobody has are in neither set, so they cost nothing. A hub keeps the link of its first caller: which one does not matter, since it comes to have everything.

## Each step, on `long-split`

Seconds from the meeting until both desks have all that the other had.

| | seed 1 | seed 2 |
| --- | --- | --- |
| errands and tours | over 130 | |
| pipes, searching every source of an echo | over 130 | |
| a new call after each search that brings something | 55 | 100 |
| listing a short range, where it was split | 29 | 27 |

The first form went on through 31 phones that had been chosen for SOS that had come since. The second spent 30 s on round trips of 0.6 s about ranges of three keys.

## What did not go

**Recalls.** A pipe serves others. A phone that has forgotten its own keys can tell a new message only by its sender, and a key has none. A seek with senders in its answers
would have replaced them, but it has no cursor. A dependant would list its hub's whole forgotten span at every turn. So recalls and digs became one file with one record.

**Questions about "passed".** They could go through a pipe too. But the origin would pace them by its own link, and a slow link on the way would give them a tenth where it gives a hundredth.

So the protocol lost about 560 lines, where 1,400 had been hoped for. 2,400 went, and the pipe with its records takes 1,000.

## A mesh of two releases

The first pipe served only phones that make or take calls, and stand-ins and errands went with their tests. Real binaries showed the cost: a boat, a relay of 2 MB and a town, with 2,500 old SOS of 2 KB on the boat.

| runs `b099ad5` | the town lacked, after 75 s | with `pipe/earlier.go` |
| --- | --- | --- |
| all three, none, or the relay | none | |
| the boat | 708 | none |
| the town | 708 | none |

Tours did not come back, since they are a second search from end to end. So a relay that has forgotten keys hides that time from a phone of the other release.
Behind one of 200 KB, such a phone lacked about 4,000 of 8,000 messages, and said that it was current. [Tours and calls are now translated](../bugs/forgetful-relay-between-releases.md).

The order of arrival of messages in memory had gone too, so a recall listed only the latest 224. It is back.
