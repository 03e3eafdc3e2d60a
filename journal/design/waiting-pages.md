# A crowd at a shelter

## The problem

Each resident's page asked for its board every second. One thread gives 2,900 to 4,000 boards a second, so 8,000 pages held an SOS for up to 5.4 s, took 435 MB, and starved the shelter's only link. Past 8,192, each poll also cost a handshake.

## What was chosen

From 100 pages on, a resident's board carries a *sight*: a checksum of what is urgent for everyone, the place in history, and the marks of her calls. A second later the page waits at `/page/news` with that, and then asks for the board as before. One goroutine looks four times a second, for all pages together. It keeps nothing between looks but the pages.

- **Time alone wakes nobody.** A wait ends after 5 to 20 s, by the size of the crowd. That covers lapses, and whatever the sight leaves out.
- **"Passed" is in no history.** A page with a message that is about to pass waits for only half of that message's age.
- **The count of links and "catching up" are left out** of the checksum. They flap, and each flap would be a poll by everyone.
- **A small shelter polls as before,** and so do crews and the desk. There a page learns within 9 s that its node has gone. In a crowd that can take 37 s, or until she sends something.

## Each step

10,000 pages on a machine with about four times its work, one run each. A fifth call for help, the mesh brings 200 messages a second, and an order comes halfway.

| | Peak memory | Slowest SOS | The order on the last page |
| --- | --- | --- | --- |
| A handler that blocks, and four threads | 583 MB | 3.9 s | 4.6 s |
| The request is parked, and 40 are woken each 10 ms | 213 MB | 2.4 s | 6.5 s |
| The same node, with the pages in Go (`bench/desk crowd`) | 288 MB | 0.29 s | 4.2 s |

The first two rows have pages in Python, in four processes. Those are themselves saturated when all their pages wake, which is most of the SOS's time in the second.

**My wrong guess was that a long poll would be enough.** It saves CPU and no memory. Stacks were 230 MB, since `net/http` keeps two goroutines for a request that waits, and their buffers were 87 MB. So `gate.Park` takes the connection from the server, and hands it back through a second listener once it has answered.

| Not chosen | Why |
| --- | --- |
| Tell pages to poll less often | An order would be up to 25 s late at the same load, and each page would still hold a goroutine. |
| Hold the board's own request | It would wait inside the queues for the CPU, or need a way out of them and in again. |
| Server-sent events, or WebSocket | The same goroutines, and a second way to give a board. |
| A higher cap on connections | It raises the worst case of memory for every client. Parked ones are counted apart instead. |

At `36fe42f6`, `bench/desk crowd` had its slowest SOS saved in 37 s, 24,215 requests failed, and the order reached 3,890 pages. The current figures are in [what a node costs](../../docs/engineer/node-cost.md#a-desk-and-a-shelter).

## The first script, with pages that wait

`shelter.py` polls each second, as the old page did. A copy differs in three things, and in no limit or check:

- A second after a board that has `news`, the page asks `/page/news` with it, and allows that 28 s. A failure counts like any other.
- Her SOS, or the end of the run, calls the wait off and closes the connection, as a browser does. So the SOS pays for a handshake.
- It reads an answer of 204, which has no body, and obeys its `Connection: close`.

At `2e306894` with 10,000 pages it passed: the slowest of 1,908 SOS took 0.69 s, in 172 MB and 0.73 of a core. That was on 32 cores, beside other runs. On five shared cores, at a load of 140 to 180 on the machine, it failed: 11,639 requests timed out, and an SOS took 13 s. The pages' four processes had the same five cores.
