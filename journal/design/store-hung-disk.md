# A disk that hangs holds no call up

A read of a `keys` file was made under the node's lock, and so was the write of a new key. While either hung, the node relayed nothing and took no SOS.

## The ledger

The store already coped with a `keys` file whose reads *fail*: sends are saved, others' messages are refused and so relayed from memory, and nothing is handed over.
So a read that hangs is now made to fail, by the path that reads of messages take. It waits 250 ms, and all such waits end once they have taken half of a second's round.
A file that still hangs after 5 s is made again beside the node's work, if all its logs are there. It never counts as damaged.

| option | why not |
| --- | --- |
| Workers that answer every search and look-up by an event | Each part of the protocol that asks the store would need a second state. It would save a pause of 250 ms. |
| Read directly while the disk has been healthy | The first read that hangs is the one that matters. |
| A filter of all ids in memory | 50 million keys would take over 50 MB. |

What Linux has cached is still read directly (`RWF_NOWAIT`), and so now is tmpfs. Elsewhere, Android included, each page costs a hand-off to another goroutine, of about 5 µs.

| `bench/days`, 60 MB, one hour on tmpfs; single runs on a busy machine | CPU a message |
| --- | --- |
| before | 32 µs |
| now | 35 µs |
| built without direct reads, with a new buffer for each page | 116 µs |
| the same with one buffer | 71 µs |

One hand-off for all the pages of a look-up would win most of the rest back. It was not built.

## Near a sector that hangs

A read spans up to 32 KiB, and no more were begun within 64 KiB of four that hung, so one sector kept about 100 messages from their readers.
Now a read that meets a hung one goes sector by sector, and up to 128 may hang. The rule of nearness is gone. Pages that the kernel itself reads together with the bad one still wait.
The opening of a file is given up in the same way.

## Calls that move no data

On a network's disk `statfs`, `stat` and `close` can hang too. Each now runs on a goroutine, and is waited for as a read is.

- While `statfs` is late, the store goes by its last answer, less what the folder has grown since.
- A `close` is waited for, and not just begun, because a deleted file frees its room only once it is closed.
- The `stat` was not the store's. The node asked for the trusted keys under its lock, and that looked at their file. It now gets the last list after 250 ms.
- Once a round's waits are spent, each still gets a millisecond. Otherwise a `statfs` from memory would always be a round late.

## A new key

It is written as a chore, and the node changes over afterwards. To change at once, and have the next sync wait for the key, would refuse every send for good where `identity` cannot be replaced.
A send meanwhile goes under the old key, which the folder keeps for retries and amendments.
