# The worlds that still missed the deadline

The rules of membership below were replaced by [one planner](link-planner.md).

## The problem

After [merging.md](merging.md) and [bursts.md](bursts.md), about one random world in 350 broke reach, and the target is none.
At `16dc6e6`, seeds 1 to 12,000 failed 23 times, 11 of them where every cap is 2. About 9% of worlds also refused a status,
though each is feasible. All figures are from `sim`. Commit `bfe73fc` has the switches and the tool, `cmd/hard`.

I had written that most failures were chains and hubs, and so a matter of membership. That was mostly wrong. For the slowest
message of each run I worked out the earliest time that it could have come over the links that really existed. In most
failures that time was small: the links were there, and the message stood in a queue or was never sent.

## Method

One failure in hundreds is too rare to tune on. I kept two sets of worlds that came near the deadline, 120 where every cap
is 2 and 150 others, and ran them with fresh radio draws. The *loss* is the mean of a sigmoid of the slowest owed
message's time, centred on 28 s, in per cent. Switches were set at random across runs, and the loss regressed on them.

Taking one hardship out of the two-slot worlds showed where their loss of 30 came from:

| without | loss |
| --- | --- |
| a slow radio | 14.8 |
| poor scans | 18.4 |
| failed dials | 20.7 |
| chance breaks | 22.9 |
| faults | 26.5 |

## What worked

| change | why | loss |
| --- | --- | --- |
| Withdrawing a push no longer cancels a pull of the same message | A bug, from seed 1829. When a link turned to pulling, a message that had been asked for was left unsent. | not measured alone |
| Over a bridge, ask for 512 keys at once, and serve the oldest first | Only the holder knows the ages. With a small window the asker chose, in an order unrelated to the deadline. | 24.2 to 20.5 |
| The first answer of a search lists the newest keys | A turn on a slow radio was spent on round trips before any message moved. | -1.8 |
| Phones with up to three slots tell a new neighbour whom they hear | Witnesses take many scans. I had rejected this once, when storms hid its effect. An oracle gave -2.8. | -1.6 |
| Cut the link with the smaller side | The larger side stays whole. | -1.5 |
| A two-slot phone closes a silent bridge 50 ms after it is late | | -1.5 |
| A turn at a hub gets most of a slow radio | The turn is short, and the other links are not. | -1.0 |
| Allow for queues before calling a heartbeat stale | A full radio looked like a split, and the cuts that followed made a real one. | -0.9 |

With [intake.md](intake.md) and some retuned waits, the loss went from 24.2 to about 15, and from 36.5 to about 23 with two slots.

## What did not

| idea | result |
| --- | --- |
| Oldest first on every link | SOS p99 on `bluetooth` went from 3.0 to 3.8 s. |
| One message in three for the lower classes | An empty node no longer got its SOS first. |
| Longer rounds at a hub; listening longer with a free slot; keeping a dial that a caller outranks | Worse. |
| Stopping a phone's other links altogether during a turn | No gain. |
| The oldest lane first, across links | No gain. |
| Fewer adverts on a slow radio | No gain, though they take 30 to 45% of a 50 kbit/s radio. |
| A scan filter for free slots; giving up a dial to a phone that has vanished; waiting for calm before a cut; gateways that refuse; pooling what is known of circles | No gain. |

## A second look

At `3966206`, seeds 1 to 12,000 failed 6 times, and 300,001 to 330,000 failed 27 times, 18 of them with two slots. I looked at the
failures and near misses that have more slots.

- **A gateway gives each neighbour its own copy.** In 318570 and 320572 a burst trickles over a sole link. Every neighbour asks
  for each message as it is announced, so the link that matters gets a sixth of the radio.
- **Duplicates of backlog.** In 320572 up to half of what the gateway sent late in the catch-up had come another way.
- **An escape cut honest links.** In 3730 a gateway lost its way to one camp, heard beacons with messages that it lacked, and closed
  all three of its links to the other. It now keeps its last link. With escapes off altogether the loss is the same (6.4 against 6.3).
- **Hubs at the limit of their radio** (3139, 325973), and **one-slot phones as the only way through** (309198, 319982).

The first two looked like sure gains, and were not. Commit `85c1a50` has the seeding and bridge switches. Those of the last three rows were not kept.

| idea | loss, against its control |
| --- | --- |
| Tell one neighbour first, and the rest when the radio is free | 12.0 against 12.0 |
| The same for SOS and backlog too, from a shorter queue | 11.7 against 12.0, and 0.6% more airtime |
| A link stays a bridge for 5 s, through the tree's churn | 12.6 against 11.5 |
| Both together, on 318570 alone | 5 failures of 28 against 14, and no gain over the set |
| A bridge with a backlog gets most of the radio | 12.8 against 12.0 |
| Withdraw queued backlog when a link turns lazy; tell a link that what it was asked for has come; announce backlog to a long queue | 19.4, 19.6 and 19.4 against 19.0 |
| Twice the patience with a pull, old or fresh | 18.7 and 20.2 against 19.0 |
| A stronger hold on the present parent where round trips are long | 9.9 to 10.3 against 10.1 |

None is above the noise, so none is kept.

## The gateways, a third time

Seed 1800 then failed, and I counted bytes at its gateway in place of messages. Adverts were 40% of its 54 kbit/s, three a second
each way on every link, and its round trips were 3 s. So heartbeats came late to the crowd behind it, parents and labels changed, the
crowd called it as another piece, and it closed links that had messages queued. Each change sent more adverts. It was a collapse, and
seeding had only eased a symptom.

I had tried fewer adverts before, and seen no gain. That was two effects cancelling: it cured these few worlds and slowed every hub,
whose turns end on an advert. Commit `a9c22d5` has the switches. The gateways are 1800, 318030, 318974 and 320572.

| option | gateways: runs failed | loss over the hard set, against its control |
| --- | --- | --- |
| As it was | 50 of 96 | |
| No escapes | 36 of 96 | |
| A link counts as stuck later on a slow radio | 29 of 96 | |
| At most one advert for each 6,000 bytes of airtime, heartbeats aside | 4 of 96 | |
| An advert waits while its link has frames in the radio | 2 of 96 | 10.6 against 9.9, and 33.5 against 29.8 with two slots |
| The same, only once round trips are over 0.7 s | 15 of 64 | 7.0 against 7.8 |
| **It waits, unless it ends a turn or changes the parent** | 1 of 64 | 7.0 against 7.8, and on other draws 8.0 against 8.1 |

A reviewer then found that this waited on amounts that a radio need not report. Waiting only from a whole window gives 5 of 96.

So the gain is in this one family, with 3% less airtime elsewhere. It applies below 200 kbit/s: limits of 160 kbit/s and 1.6 Mbit/s did equally well.

The same count of bytes found one more family. In a burst of SOS on a grid (666, 11999), duplicates took 30% of the busiest radios, since an SOS was
always pushed and was also pulled. These are on four such worlds, and on the hard set. Their switches were not kept.

| option | loss: the four, the set |
| --- | --- |
| As it was | 29.0, 9.2 |
| Wait up to 3 s to pull | 29.9, 9.1 |
| Announce to a link with a long queue | 23.8, 9.1 |
| Announce an SOS that was itself pulled | 21.3, 9.0 |
| **Announce an SOS that has waited 3 s**, to a neighbour that pulls status | 17.5, 9.0 |

What is left is mostly hubs whose radios are 60 to 95% full of useful copies, and chains of one-slot and two-slot phones.

## Result

At `71923ba`, seeds 400,001 to 410,000, run once, failed five times. At `0f8c505`, seeds 500,001 to 510,000, run once, failed seven
times, none with every cap above 2. So the second and third looks made no difference that a sweep of this size can see, and the gain over
`16dc6e6`, from one in 350 to about one in 1,400, is from the first. Seeds 1 to 2,000 pass, but I chose what to trace by which of them failed.
