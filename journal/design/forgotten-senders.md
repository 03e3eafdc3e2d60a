# At most once, after the keys are forgotten

A folder of 400 KB, five eighths of it own messages, remembers about two seconds of 600 messages a second. Past that it took any message for new whose age was under 43 s.
An age leaves out the time that a frame waits for a paused phone, so a neighbour that had been stopped for 4 s had messages handed over twice. Nobody was hostile.

| option | why not |
| --- | --- |
| Remember the last 43 s of keys in memory | A pause can be an hour, and a restart loses them. |
| Have a paused node add its stall to the ages | A promise that is never to be broken would rest on every neighbour's clock and honesty. |
| Take nothing in the forgotten span | Exact and free, but a phone whose clock is days slow would never be heard, and that is one whose battery has just died. |
| Show such messages in history, and not in the inbox | Streams would repeat instead, and dispatch would miss the slow clock. |
| A sketch of each sender's latest time | With 40,000 senders in 512 KB, a fifth of slow clocks collide with a right one. |
| A list of each sender's latest time, with one common time for those that overflow it | Built. It is 8 bytes a sender, and never wrong about a repeat. |

Only the last was built. A repeat was given up once, so it is no later than its sender's entry. A slow clock's new message is later than all that it sent before.
The same run now hands over 39,148 messages with none twice.

What may be a repeat is still relayed, from memory. Dropping it would make a wrong guess cost every phone beyond.

The file is written with each thinning and not only before a forgetting. The lazy way would fall back on the common time after every crash.

The old test's slow clock had the same key as the flood that it followed, and so was the very thing that a paused neighbour sends. It now has a key of its own. A clock that is set
back by more than the memory reaches is the price: until it passes its own earlier messages, a node that has forgotten that far relays its messages and does not show them.
