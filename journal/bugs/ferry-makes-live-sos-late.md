# A full hub with one link makes live SOS late

**Found by** a tester, which was a model, on real nodes (`ferry_live.py`). The hub had `--max-links 1 --max-bytes 300KB`, and seven dependants with room. One SOS was sent every 2 s.
The slowest took 32 to 40 s in four runs, also after the backlog had crossed. At `e3fcdc62` it took 12 to 18 s. At `8177236a`, and at a hub with room, it took 3 s. With five dependants it took 18 s.

**Cause,** by reading. It came with [the ferry](full-hub-with-one-link.md). Each message of any phone is loaded, even one that has crossed live, and each offer holds a turn for over a second.

A trace showed turns of 4 to 6 s, most of it spent waiting to see that an offer drew no want.

**Fix.** After an offer the hub asks whether any of it is still to come (flow kinds 58 and 59), so a phone that lacks none is done in one round trip.
A phone of an earlier release does not answer. But a load that the hub's own disk has, as one of live messages is, counts as taken once the phone has caught up with the hub.

| one run each on real nodes, with seven dependants | slowest live SOS |
| --- | --- |
| a backlog of 1,200 | 8 s |
| a backlog of 6,000, which took 80 s to cross | 11 s |
| a backlog of 1,200, and dependants of `8177236a` | 23 s |

**Test.** `TestFerryWithSevenDependantsAddsLittleToTheWaitOfLiveSOS` took 66 s without the fix, and takes 37. The simulator's dials are slow: with the ferry taken out it takes 35, as [a phone with under four links may](../design/plentiful-air.md).

**Left.** With phones of `7fbccfa` the backlog had not crossed in 200 s, and with `04a729d` nothing crossed. A model tester saw that before this fix too. It has no test.

**Cost.** Two new kinds of flow record, which only such a hub asks for. Dependants of earlier releases still hold their turns for over a second while old messages go round.
