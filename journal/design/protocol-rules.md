# The protocol's rules, with their numbers

This is how it stood at `7c5e9c0`. [The manual](../../docs/engineer/protocol.md) explains the ideas, and the code has the present values.

| Word | Meaning |
| --- | --- |
| slot | A place for one link, or one dial under way. The radio sets how many a phone has. |
| piece, or cluster | Phones that are joined by links. They share one tree, and its label. |
| bridge | A link whose end would split a piece. |
| hub | A phone that is the only way in for more pieces than it has slots. |
| key | The short name of a message: its kind, its sender's clock and part of its id. |

## Spreading a message

The origin signs a message and syncs it to disk before anything is sent. A relay checks the signature and
*pushes* the message on its tree links at once. Every 100 ms it *announces* the keys of new messages on its other links.
A neighbour that is told of a message, and does not get it within four to six round trips, *pulls* it. So a broken
branch delays a message and does not lose it. A link that keeps being first is *grafted*: it is asked to push.
On a [scarce medium](../../docs/engineer/protocol.md#the-medium) all of this is more patient.

Relays sync in groups, about ten times a second, and at once for an SOS while traffic is light. The same sync records the next hand-over to the application, of at most 256 messages.
If the application shows a receipt that the disk does not know, the disk is an old one, and nothing is handed over until
the application has said which ids it has.

Only phones on the longest paths need every message at once. Under traffic, a shallow subtree well off those paths gets its messages
in batches of 40 ms, and waits longer before it pulls. Its phones wake less often, and the last phone is no later.

## Catching up

The ends of each new link compare summaries of ranges of keys until they have found the difference. Each missing
message is then fetched once: SOS first, fresh ones oldest first, and the rest newest first. Old links are searched again,
one every 20 s, or 160 s [at rest](../../docs/engineer/protocol.md#upkeep).

A [full disk](../../docs/engineer/storage.md) gives up old bodies and keeps their keys, so a search finds only what is news.
A node that lacks such messages follows each search with a *seek*: the same comparison, of only the keys that each end has had.

**A relay without room is a pipe.** A node that still lacks messages, or whose neighbour has forgotten even their keys, sends a *call*
through the full phones around it. The echo names the best *sources*: phones that hold a sample of what it lacks, or that have room.
It seeks at each as if they were linked, and the messages pass through the relays' memory, behind live traffic.
It is not current until a whole round of that has brought nothing. It calls again on any news, and every 20 s.

A node that has forgotten keys cannot compare them itself. It has its neighbours [recall their arrivals](../../docs/engineer/wire.md#recalling-arrivals),
whose order no wrong clock upsets. After a start or an absence, it is not current until that is done.

## Membership

A node never has more links and dials than slots, and a pair of phones holds one link. Addresses may change, so
a beacon carries an id, and each end of a link proves the key behind its own. When two dials cross, the lower id keeps its dial.

Each phone in range has a *value*, and each slot a *worth*. The node dials the best phone, or makes room for a caller, when

    value of the phone  >  worth of the cheapest slot  +  margin  +  costs

The margin grows with each dial and fades over two minutes. This *dial budget* stops a still crowd from dialling, and
makes false beacons cheap. It does not apply where the node may be another piece's only way in.
The costs are for evicting the other phone's link, dials under way, and scarce air.

| Dial reason, the most valuable first | When |
| --- | --- |
| `starved` | Most beacons in a crowd name messages that the node lacks, and none comes. |
| `first_links` | It has fewer than two links. Phones of a large piece come first. |
| `root` | It has lost its parent, and the phone is nearer the root. |
| `fill` | It has fewer than three links. A fourth and a fifth are worth little, and must leave a slot free. |
| `join` | The phone is in another piece. The value grows with each second that the piece has waited. |
| `second_way` | The node is on the [spine](../../docs/engineer/protocol.md#the-tree), and the phone would be a second parent. |
| `short_cut` | The phone would be a nearer or less loaded parent. |

From the cheapest, a slot holds: nothing, or a link that withholds what it offers; a link outside the tree; a silent link;
a tree link; a bridge. A sound bridge is closed only for another piece, and only once its ends have exchanged what they had,
or have had 3.5 s and eight round trips.

**Joining.** Phones that hear another piece draw lots, so that a crowd does not all call one boat. Free slots get time to find each other before any link is closed.
A phone whose beacon shows for 10 s
that a message does not cross between it and the node counts as another piece, whatever its label.

**Hubs.** Dependants take turns: each calls, exchanges what is missing,
and makes way. A beacon names its sender's newest message, so each calls only when one of the two has news, and every ten minutes
in any case. It also calls, ever more rarely, while it is not current or its own messages await word.
If a turn ends in the middle of a catch-up, the node is not current until that phone has had another, or has been gone for 15 s.
Links between hubs are the last to make way.
A full hub keeps the link of one caller, its *anchor*, and calls the others in whenever that has news. Each exchanges messages with it in its turn.

**Firewalls.** A phone that is heard, but that the last dial could not reach, does not count as a way into its piece.
A node tries such phones one at a time, beside its other dials.

**Scans.** Where a scan cannot show every phone, a node with nothing to dial filters out its own piece for 11 s in 15, so that it sees strangers. On full air that is 4 s.

## The tree

A root sends a numbered [heartbeat](../../docs/engineer/protocol.md#upkeep). A node takes as its parent the neighbour that offers the least distance,
under Babel's rule against loops. Children beyond the second pay a toll, so nearly every phone has at most three tree links.
A slow phone charges one too, and so becomes a leaf. Where clusters meet, the larger one's root wins.

A node that has lost its parent, an *orphan*, has all its links push until it has another, unless the medium is scarce and busy.
Each subtree reports a sum of the links that leave it, so both ends know whether a link is a bridge. When one breaks, both dial again at once.

**Where air is scarce,** a link also costs a *fare* for its length, which both ends judge from their scans. The phones below it share that,
so leaves take short links and the trunk keeps long ones. On any scarce medium a change of parent must pay for its duplicates, and a merge keeps the tree's links.

**Lanes.** A cluster of 1,500 phones or more, of which three quarters can afford the adverts, has four more trees from the same root, and a phone is a leaf in most of them.
SOS take the main lane, which is the shortest. Old messages take the side lanes, and so does status once one copy of it needs 8.5% of a radio.

**The spine.** Where the longest path is 60 hops or more in such a cluster, each
of its phones takes a second parent, and a message goes on by whichever way is first. They give that up under heavy traffic.

## The medium

Nobody sets a mode. A node measures three things:

| Figure | How |
| --- | --- |
| Its radio's *rate* | A driver's word is a first guess. The node times trains of padding, watches what the radio carries, and tells its neighbours. |
| Each link's *window* | Unacknowledged bytes may grow while the round trip stays near its least. So a long path fills, and a hidden buffer does not. |
| The *wait* for shared air | Among more than eight phones, frames carry their sender's clock. Any delay beyond the least is a queue. A node takes the median of its own mean and its neighbours', less 9 ms. |

Everyone in a crowd meets about the same wait, and turns it into the same *price*: the wait times a third of the phones heard.
On free air that is zero. Otherwise it rises until the crowd's frames fit:

- Each link leaves a *gap* between frames, so they are few and full. It is twice the price, up to 350 ms, and shorter on a link that leads far.
- Old messages yield first, with the cube of their own link's price. Status yields later. Both yield less as they age. Fresh SOS never yield.
- [The tree](../../docs/engineer/protocol.md#the-tree) takes shorter links, [upkeep](../../docs/engineer/protocol.md#upkeep) slows, and [admission](../../docs/engineer/protocol.md#admission) counts the price as delay.

On such air, and on a slow radio that is filling, a node is *thrifty*. Announcements wait up to 2 s for a frame to ride on. Pulls wait
up to 1.6 s for an SOS and 4 s for a status. There are no grafts, and no falling back to pulls. The traffic itself shows a break:
a node whose parent has missed eight messages' time asks its other links at once.

## Upkeep

A node works out how often the medium can afford a small frame on every link. Its ticks, adverts, pulses and heartbeats all follow that *interval*.

| Where | Heartbeat | A dead link is found by |
| --- | --- | --- |
| A fast radio on free air | 1 s | The node. Under traffic each end promises a frame, or *pulse*, every 150 ms. It learns how long its neighbours stall, and waits that much more. |
| Shared air, a slow radio, or a battery | 2 or 4 s | The radio. A link has no pulses if either end says so, and no delay can then close it. |
| A battery, 30 s after the last message | 32 s | The radio. The node *rests*: it does its upkeep when a scan or a frame has woken it. A message is relayed at once, and ends the rest. |

A node's period is its own or its parent's, whichever is longer, and a link has that of its slower end. So a resting phone slows only the heartbeats below it.
An orphan may need a newer heartbeat to take another parent. It asks up the tree, and the root's answer comes back the same way. With no answer, it founds a cluster of its own.
An advert that brings no new heartbeat, parent or end of a catch-up waits for half of the interval, and eight times that at rest.

## Deadlines

A message is held back only while its own deadline is safe, and no relay makes a deadline later. Each message
travels with its *age*: how long it has waited, added up hop by hop, with no wall clock.

| A message is | When | It is due |
| --- | --- | --- |
| *fresh* | It is on its way round for the first time. | 30 s after it was saved |
| *old*, or backlog | Its origin was away, or it comes from a neighbour's history. | 60 s after it could first be passed on |
| old on one link only | The neighbour was off, paused or out of range when it was sent. | 60 s after that phone came back |

**The queue.** Control records go first. Messages then share a link by weight: fresh SOS 1,024, fresh status and a flood of SOS 64 each,
old SOS 4, and old status 1. Within a class, incoming links take turns, and for SOS so do origins. The radio's own queue has
no priorities, so it is given a few milliseconds of airtime at a time.

**Pace.** Old messages go at the least of what the air has room for, and the *credit* that each end grants from
what fresh ones leave of its radio. In a deep mesh that leaves the radio partly idle, since a short queue at every hop adds up.

**Hurry.** When a link's old messages could no longer go at a quarter of the radio with 20 s to spare, they weigh 32 times as much, and
get at least 30% of the radio. Fresh messages that are due sooner still go first.

**Overload.** When a link cannot push as fast as messages come, both ends pull status instead, from any link with room.
That takes a round trip more at each hop, and carries about a third more. Over a bridge, pushing goes on.

**Floods.** Signing keys are free, so a flood of SOS can be told only by its link. Where fresh SOS take over 35% of a radio, a node
marks those of the links that bring most of them. The mark only lets other SOS go first, and a node that sees no flood takes it off.
Among 250 phones or fewer, SOS from over twice as many senders as there are phones are certainly spam, and marking starts sooner. An SOS that is far shorter than the rest goes unmarked, on every link.

## Admission

Every message passes every node. So each sees what the mesh delivers, counts the origins by what they send, and gives itself
the same fair rate. It [holds back or refuses](../../docs/promises.md#an-overloaded-mesh) the status that is over that rate.

The *delay* is the greatest of three signs: how late messages reach the node, the spacing of frames on full air, and the
worst delay on the tree, which counts backlog that is going to be late. That worst counts for less among more phones.

| All origins together may send the greatest of | Why |
| --- | --- |
| Twice the status that has lately been delivered, falling to none at 6 s of delay. It falls sooner where SOS take most of the mesh, and grows slowly after a delay. | The delay settles where they send what fits, whatever that is. |
| What is sure to fit beside the SOS, halved for each 3 s of delay: 28% of a fast radio, less for a slow radio or a narrow phone, and 10 KB/s on crowded air | A light load does not wait for a passing trouble. |
| 2.4% of a radio, or 0.9 KB/s on crowded air, less the SOS | It bounds a liar. |

Phones that have lately left the tree count as origins. On crowded air all phones do, when a load begins.
