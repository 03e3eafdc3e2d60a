# A path for each link, and one admission for every narrow place

## The problem

A node knows one rate for all its links, and admission guesses the mesh's room from delay, with about 40 constants and a rule for each size of mesh. Three different faults follow from that, and [each was measured](where-the-time-goes.md).

| the narrowest place | what happens at `d15e774e` |
| --- | --- |
| A crowd on shared air | Status waits up to 26 s unsaved, while messages take a fifth of the air |
| A line of 100 kbit/s between two LANs | Nothing is refused, and half of the saved status is missing |
| A starved processor | Everybody's status waits 26 s for its sake, and it is late all the same. A chain that is offered more than a core can take refuses nothing |

Three pieces of work meet here, so their interfaces were fixed before any was built.

## A link's path

Each link has one record, from one estimator. Nothing else keeps a link's rate or round trip.

- A radio lists its media. Each link and each sighting names one. A driver that lists none has one.
- The path has the medium, the rate towards the neighbour, whether that has been measured, the round trip and its spread. The window, the timers, the period of upkeep and the cost for the tree and for dials follow from those alone.
- The rate is what the link delivers while it has something to send. So it is the least of the medium, the line and the neighbour's processor. A neighbour's claim can lower the rate of its own link, and never raise it.
- A path under about 5 kbit/s, or one that an operator marks, is *thin*. It carries only what a gateway does, and holds back nobody's status.
- Shared air belongs to the medium, and not to a path. The backbone reads both, and has no estimator of its own.

## Room

    type Room struct {
        Status float64       // bytes a second of fresh status, after SOS, upkeep and the floor for backlog
        Queued time.Duration // how long the status that already waits there will take
        Cause  Cause         // air, line or processor
    }

- Air, lines and processors each *measure* their room. They know nothing of origins, refusals or the mesh's size. A processor counts messages, and converts by their recent mean size.
- A place reports only if messages must pass it. If the tree can go round, it does that first.
- Admission alone turns room into credit. The least room travels over the tree, with its cause and age, and origins get fair shares of it beforehand.
- A status is saved at once against credit, or refused within about a second, with a time to retry. An SOS never asks, but uses up room.
- Credit in hand is bounded, so that all of it, spent at once, still passes the narrowest place well within 30 s.
- A false claim of little room can refuse status down to a floor, and can do nothing else.

## Options that were not taken

| option | why not |
| --- | --- |
| A gate for each kind of place | Three gates would each take the others' queues for their own, and a status would wait at each. |
| Keep inferring room from delay | Delay needs a queue, and comes after the harm. With twice the floor and no slow start, today's gate broke reach in `town-air-full` on both seeds. |
| Start open, and close when the backbone's queue is long | It was the quickest in `town-air`, at 3.9 to 5.5 s, and broke reach on both seeds of `town-air-full`. |
| A bucket that each phone fills from what it hears | It broke reach, since nobody hears more than fits. |
| Leave a slow node out, as `Flow.TooSlow` does | It may be the only bridge. Then everybody behind it is late, and nothing is refused. |

## What building credit changed

The hard part is 40,000 origins that each send rarely, since a fair share for each is far less than one message. [Credit](credit.md) has the trials.

- Credit is held for pools of phones, and not by origins. A status claims it from a node a few hops up the tree.
- A place reports all the fresh traffic that it can pass, and admission takes the SOS off. The tree carries a rate and a cause, and no age.
- Air cannot measure its room, so every node gauges that from the tree's word of the price.
- Claims do not reach far enough on Bluetooth, so unshared radios have [a lot](one-admission.md) beside the purses.
