# A quiet mesh

## The problem

An idle phone was woken about 8 times a second and sent 400 bytes, so it never slept, and a pause of one second cost it
its links. On a battery, bytes hardly matter and wake-ups do. The floor is one scan in 4 s, and an advert on each link in each heartbeat.

## The design

[The protocol](../../docs/engineer/protocol.md#upkeep) has the rules. Three choices shaped them:

- **Each node has its own period, and a link that of its slower end.** An earlier trial slowed the root's heartbeat for everyone.
  That took p99 from 0.6 to 4.1 s where power is a wire, and sent 74 bytes a second with 2.1 wake-ups among moving phones.
- **An orphan asks for a heartbeat,** as in Babel, so a repair does not wait for the period.
- **The radio finds dead links.** Any promise of pulses wakes both ends, and a sleeping processor breaks it.

## Each change by itself

`phone-night`, seeds 11 to 13, at `6b63a2e6`, with one thing undone at a time. Every run kept every promise.

| | wake-ups a second | bytes a second | the SOS, s | slots a phone |
| --- | --- | --- | --- | --- |
| As it is | 0.68 to 0.90 | 28 to 41 | 2.0 to 3.3 | 19 to 22 |
| With pulses | 4.2 to 4.4 | 128 to 141 | 1.7 to 5.2 | 19 to 21 |
| Never resting | 2.9 to 3.3 | 120 to 132 | 2.8 | 21 to 24 |
| Resting, with heartbeats of 4 s | 1.8 to 2.1 | 102 to 114 | 2.2 to 2.5 | 21 to 28 |
| The same, of 16 s and not 32 | 0.84 to 1.3 | 38 to 64 | 2.1 to 2.9 | 22 to 34 |
| A tick each second, and not with scans | 1.7 to 1.9 | 29 to 41 | 3.0 to 3.9 | 20 to 22 |
| Adverts and searches not stretched | 0.88 to 1.1 | 42 to 54 | 2.5 to 3.0 | 19 to 20 |
| Short cuts dialled at rest | 0.71 to 1.2 | 29 to 57 | 2.6 to 2.7 | 22 to 37 |

Short cuts were stopped because they seemed to slow the first SOS. These seeds do not show that; they show fewer dials.
Two rules were not measured alone: a wave of old messages ends the rest, and an orphan waits longer where heartbeats are rare.

On the new seeds 101 to 103, at `9e6a3221`, it is 0.68 wake-ups, 27 to 28 bytes and 2.1 to 3.4 s. `flood` and `plumtree` share
the upkeep, and are as quiet. Their SOS takes 1.5 to 2.9 s, since a first message goes on every link.
At `73f749c`, seeds 7101 and 7102 were alike, but 7103 had 1.3 wake-ups and 65 bytes. That was not traced.

**The cost:** on a battery a dead link is found after the radio's 5 s, and not within a second.

## Suspend

Go's clock stops while a phone is suspended, so the node goes by `CLOCK_BOOTTIME`. Its timers then come late at each waking. That
used to count as an absence, which wakes every neighbour and makes backlog of the SOS that came. So a dozing node may be a minute late. No phone has run this.

## What stayed

I looked for rules in liveness and catch-up that this design had made needless, and deleted none. Each was off for four seeds of `village`, `flotillas` and `one-pair`.

| rule | without it | why it stayed |
| --- | --- | --- |
| Quick pulses on fresh bridges | No change in p99 | It is for chains of two slots, where [merging.md](merging.md) measured 7%. Those were not run again. |
| Three waits before a silent link is closed | `flotillas`: 1.3 to 3.6 s, for 1.2 to 3.3 | It would save 7 lines. |
