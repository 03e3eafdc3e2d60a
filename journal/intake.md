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
