# Radios as they really are, and which overloaded worlds are fair

## The problem

The protocol kept its deadline on the radio and the loads that it was tuned for, and broke it next door: under lasting
overload, on unequal radios, when told a wrong rate, behind a driver's buffer, and on phones that stall. The random worlds
had none of these, so 20,000 passing seeds said nothing of them.

## Where each shortfall lives

| shortfall | chosen | rejected, on paper |
| --- | --- | --- |
| Hidden buffer | A queue for each link, in front of the radio's own 16 KiB. | Raising the radio's queue. Airtime is taken first come, first served, so one link's 64 KiB would have delayed every other link of the phone, which a socket's buffer does not do. |
| Stall | In the simulator's phone: timers, sends, syncs and events all wait. | Holding events in the radio, which would have worked under a drill too. The node's timers would have gone on firing, and it would have judged its silent links at a time when a stalled program cannot. A drill refuses a scenario with stalls instead. |
| Rotation | An address is a function of the phone and the time. | Announcing each change, which needs a message between a drill's machines for no gain. |

With all of them off, 401 plain seeds gave the same files as before, and seed 700044 the same record, byte for byte.

## Families

Each family draws from a stream of its own, so plain seeds keep their worlds.

A wrong guess: that a wrong rate, a slow phone or a buffer is hard by itself. With only that added, the protocol of
`04a729d` missed in none of these worlds, although it fails on reference scenarios with the same shortfalls. A plain world's
whole history fits through a radio in 30 s, so no queue stands for long. Half of those worlds now also get a lasting load of
0.3 to 3 times a tree's capacity. Misses, over seeds 1 to 40, where every phone has four or more slots:

| family | the shortfall alone | half with a lasting load |
| --- | --- | --- |
| unequal | 0 of 28 | 1 of 22 |
| told | 0 of 31 | 6 of 26 |
| buffers | 0 of 25 | 4 of 28 |
| stalls | 0 of 28 | 1 of 22 |

`overload` missed in 5 of 26, `rotation` in 15 of 19, and `adverts` in none of 25.

## Which overloaded worlds are fair

Status may be refused, so a protocol that refuses all of it passes any world. That is no useful bound. The fair question is
whether one that saves what its radios carry can still keep the deadline, and it cannot if a phone is wiped after a minute of
full load, or two full meshes merge late. It had no way to know.

| option | why not |
| --- | --- |
| No faults or merges during or after the load. | Soft: the hardest known case is new status starving a returning boat's backlog. |
| Count every status offered while the world is not whole. | At five times capacity that allows six seconds of absence, and it adds up different phones' absences. Ferries and wanderers would hardly ever pass. |
| Follow a perfect protocol second by second, and bound the airtime that it owes to catching up. | Chosen. |

The perfect protocol saves what its piece of the world could carry: everything when alone, a full radio in a pair, and half
of one with a relay. Phones count as in touch only if they stay so for 10 s, or a flickering contact would move a backlog for
free. The bound is the plain rule's 30 s of one radio.

Does the rule leave only calm worlds? Of seeds 1 to 400, 305 `overload` worlds have faults and 116 have moving phones, against
342 and 109 plain ones, and all 13 shapes occur. A world takes 36 ms to make on average, against 9 ms.

Its weak point is that a piece's backlog is charged at the plan's worst number of copies, and that a restore counts as a
wipe. Both err towards rejecting a world.
