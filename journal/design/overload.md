# What to do when the radio is full

[bursts.md](bursts.md) has later work, which left one step of relief. [first-admission.md](first-admission.md) replaced how status is refused.

## The problem

`bluetooth` offers 200 messages a second to 1,000 phones whose radios can carry about 85 along a tree. SOS has to cross in 5 s, at least 30% of status has to be accepted, and whatever is accepted has to arrive in 30 s.

The first design pushed along the tree and pulled whatever was late. On seed 1 it broke reach 116 times, accepted 3,859 messages of 12,140, and had an SOS p99 of 7.7 s. The nodes' counters said why: for 3.86 million new messages there were 1.19 million pulls and 1.26 million duplicates. Nearly every pull cost a duplicate, because the tree's copy was already on its way, or because the pulled copy was pushed on and crossed it.

## Options

All figures are from `bluetooth` under `sim`, one run a row, seed 1 unless stated.

| Design | Saved | Messages a second a phone, saturated | SOS p99 | Reach |
| --- | --- | --- | --- | --- |
| Push, and pull what is late | 3,859 | 85 falling to 45, with a third more as duplicates | 7.7 s | broken 116 times |
| Swamped nodes and their tree neighbours pull alone | 6,117 | 105 | 13.2 s | broken 1,390 times |
| and one frame in the radio for each link | 5,055 | 100 | 6.8 s | broken 5 times |
| and everyone joins in under pressure, queued pushes become announcements, old SOS is still pushed | 6,943 | 115 | 8.8 s | broken 87 times |

Pushing alone makes no duplicates either, but its capacity is set by the phone with the most tree links. With four, arithmetic gives 27% of status accepted. We did not build it as a mode; the lab's `PushOnly` switch is the nearest thing.

Pulling alone has no duplicates, since each message is asked for once, and it spreads load over the lazy links for free. It carried 115 messages a second where the tree's limit was 85. Its cost is an announcement and a round trip at each hop, so it cannot be the normal mode of a valley 300 hops long. Hence a switch, made locally, on a prediction (the traffic's share of the radio, times tree links) rather than on queues. Queues also grow when a phone serves a neighbour's catch-up, and a trunk node that turned to pulling for that would slow every message.

Then SOS. It was first in our queue, but the radio's own queue is first come, first served, over all links and both directions. On the first 20 s of load, seeds 1 and 2:

| Links that may have status in a slow radio at once | Saved | SOS p50 | SOS p99 |
| --- | --- | --- | --- |
| all | 1,798 and 2,052 | 2.5 and 2.6 s | 4.5 and 4.1 s |
| 2 | 1,781 and 1,440 | 2.0 and 2.0 s | 3.9 and 3.0 s |
| 1 | 1,235 and 1,237 | 1.9 and 1.9 s | 2.7 and 3.0 s |

We took two, and later three, once the next change had made room.

Whole runs still broke reach on all five seeds, with a median of 13 s and a p99 of 33 s. The cause was our own
priority: fresh status went first, so under overload the oldest waited longest. An overloaded neighbour is now
served in the order that it asks. With three links, that took seeds 1 and 5 to 21.8 and 19.8 s, and we spent
some of the slack on refusing later, at 8 s of backlog.

Last, the fallback got two steps, old status and then fresh. With one step, `town` at 800 messages a second
collapsed when the boats returned: their 14,000 old messages turned every phone to pulling, fresh messages
queued among them, and 728 sends were refused. Old messages are now paced whenever fresh traffic is heavy,
and do not count toward an overload that began after they came.

Even then one seed in five had a message past 30 s, on a different seed after each change. Asking first for what
a lost link owed, and serving the oldest first, each moved the failure and did not remove it. The cause was the
control loop: all origins stopped and started together, so a limit of 7.5 s of backlog swung up to 16 s. Now each
status draws its own limit between 5 and 8.5 s. On seeds 1 to 5 the slowest message took 21 to 29 s, with 32 to 36%
accepted. We tuned on those seeds, and have not run others since.

## Wrong guesses

- **A floor of 1 KiB on the radio window** looked harmless, and saved wake-ups. On Bluetooth it was 170 ms of queue at each end of each hop.
- **A fixed 450 ms of grace** for a parent's heartbeat. Under load the heartbeat came later than that, nodes took whichever neighbour was first, and fan-out grew just when it mattered: 115 phones had four or more tree links, against 12 once grace followed the round trip.
- **Refusing on any long backlog.** When the boats come back, 3,600 old messages arrive at once. `town` refused 198 sends for that and `tidewater` 29, though new status was a twentieth of the radio and refusing it shortened nothing. A node now believes in a full mesh only if *fresh* traffic could plausibly fill a radio. The same test keeps a lying phone from shutting status down.
- **Measuring the wait of the oldest message.** We dropped this on paper: with 160 arriving and 50 leaving each second, the oldest has waited 10 s when the newest has 32 s to go. Pressure is the queue over the rate at which it drains.
