# A shelter behind one router

## The problem

In a model's trial, 500 residents at one address saved 22 SOS in 30 s. Every defence took an address for a phone or a few. The ration was only the first
of four: with it raised, handshakes ran out, then the doorman cut honest connections, and the page's files queued behind the polls.

## What each change gains

`BenchmarkRouter`: 500 residents at one address load the page within 2 s, on six connections each, with 300 notices of 1.5 KB in force and a runaway
browser beside them. Each calls and then adds news. Client and node had `GOMAXPROCS=4`, on a 32-core VM with a load of 30 to 48. One run each, two for the first row.

| build | slowest page | slowest SOS | requests dropped |
| --- | --- | --- | --- |
| All changes | 0.5 to 1.0 s | 0.06 to 0.36 s | 0 |
| The page's files wait for the address's turn, as before | 20.7 s | 13.0 s | 6,977 |
| A burst of 100 handshakes, as before | 21.8 s | 1.0 s | 5,561 |
| No patience at the cap, as before | 0.3 s | 0.10 s | 0 |
| A timer for every rest, as before | 0.6 s | 0.22 s | 0 |

Patience counts only once the cap of 2,048 connections is reached, which those runs were too quick for. In slower ones, with 32 threads each, the old rule cut
28 SOS and about 600 other requests, and the new one none, with the slowest SOS at 1.6 and 2.2 s. Saving up short rests shows no gain at 500 phones. It is for
1,000, whose polls would each wait a timer's millisecond; that was not measured.

## Options not taken

- **More connections.** 6,000 would avoid the cap, and let a stranger take more memory than a Pi Zero has.
- **One bundled script.** It would need two connections a phone, but also a build step.
- **Rations that come back faster.** A program that poses as a crowd could then keep a slow radio busy. Only the bursts grew, and a phone's further calls got a small ration of their own.

## What it costs

Such a program can now make 1,000 calls at once, and use up the first calls of its address. One that keeps getting answers while it holds silent connections
is no longer shed at once, so a newcomer can wait 2.4 s for each 2,048 connections ahead of her.

A new notice made each page fetch all of them again: 225 MB for this crowd, which loopback hides and Wi-Fi would not. A poll now brings only those that changed.
The first poll still brings them all, uncompressed, and the last resident had hers after 4 to 5 s. An SOS does not wait for it.

## Certificates

Serving the node's own certificate in place of an ended one does not help: under HSTS a browser has no way past either. An address is never under HSTS,
so a sheet with a name also has the address. That covers a router that does not know the name, too. A missing chain is found by counting the certificates,
since verifying them may use the network on macOS and Windows.
