# Making a burst wait before it is saved

## The problem

A burst of status on a slow radio was saved at once, and then spent most of its 30 s in queues. The only defence was
refusal, from 5 s of backlog, and word of that came after the burst had been saved. So the same worlds both refused
sends and missed deadlines: about 9% of random worlds refused something. Promise 5 allows a status to be *delayed*,
and nothing did so.

## Options

The loss is that of [hard-worlds.md](hard-worlds.md), and the switches are in commit `bfe73fc`.

| option | result |
| --- | --- |
| Refuse, as before | 164 of a set of 200 worlds with heavy bursts refused something. |
| Refuse earlier | Tried in [bursts.md](bursts.md): quicker, with 60% more refused. |
| An origin books airtime for its own messages, and a burst waits unsaved while over 2 s is booked | Most of the gain. |
| Relayed messages book airtime too | A further -1.5 and -2.9 of loss on the two sets. |
| Any status waits while the mesh is full, whatever its size | Broke reach on `bluetooth` seed 3, and took spread p99 from 18 s to between 26 and 42 s. Waiting cannot cure a lasting overload, and thousands of waiting phones all go together. |
| **The same in a mesh of up to 255 phones, and only until the overload has lasted 15 s** | 4 to 11 of the 200 worlds refuse. Over all random worlds, about 0.4%. |

With this and one bug fixed, and nothing else, seeds 300,001 to 330,000 failed 42 times: one in 714, from one in 350.

## What it costs

The wait comes before the save, so the promise's 30 s do not count it. That is a real gain only in part. A message that is
saved is now more surely on time, and one that would have been refused now arrives. But nothing made the radio faster:
on those 200 worlds the slowest message, timed from its *send*, went from 8.7 s to about 11 s on average. Spread time is
taken from the send, so the headline figure hides none of the wait.

A client must now allow a status 30 s. An SOS never waits.

## What the outside check found

The simulator's applications never time out, hold no connections, and have a radio that is exactly as fast as it says. Real
nodes showed four faults that no sweep could.

- **Waiting status held up an SOS for 11 s**, by taking all 256 HTTP connections, or a browser's six. It also outlived its client,
  and got no answer at a stop. To refuse past a cap would have refused bursts that used to be saved, and to raise the cap would
  have multiplied what readers of history can cost. So 96 may wait, and one more ends the wait of the oldest. The SOS takes 2 ms.
- **The wait latched.** Steady traffic over a quarter of the radio kept it booked for ever, with no backlog anywhere. Once one status
  waited, each later one queued behind it, and was refused after 20 s. Now only a full mesh refuses.
- **Four or five copies is too many for a chain, and for a LAN.** A third of the radio, which used to be saved at once, waited 26 s.
  Bookings now run out faster while no backlog is reported.
- **A retry could be refused while its first try waited**, and was then saved. It now queues behind it.

Later, on `bluetooth`, the four busiest boats still waited, which took spread p99 from 18 to 32 s on two seeds of five. I blamed the mesh's
size, which is miscounted while labels change, and remembering it did not help. They counted as bursting, in a radio that others had booked up.
In a large mesh, only a node's own messages now book airtime.

I had feared that status which all timed out together would fill the mesh again. It did not. On 400 worlds that had waited or
refused, with two radio draws each, and switches that were not kept:

| option | runs that refused, of 800 | loss: two slots, others |
| --- | --- | --- |
| Refuse after 20 s if still booked up | 200 | 6.3, 2.1 |
| Refuse only if the mesh is full | 130 | 6.3, 2.1 |
| Also double the pace every 2 s below 0.5 s of backlog | 127 | 8.0, 2.5 |
| The same every 4 s, below 0.25 s | 129 | 6.5, 2.2 |

I took 2 s and 0.25 s, since a LAN needs the quick rise. What is left is its first seconds. Over loopback, with 32 clients and
2 KB bodies, a chain of seven nodes saved 7,200 a second before any of this, 610 with fixed bookings, and 2,300 over a burst of
15,000 now. A chain of four saves 3,200 a second and refuses none, where it saved 6,200 and refused a fifth.
