# Laptops that hear no beacons wait minutes for turns at a full node (partly fixed)

**Found by** a tester, a model, on real nodes: 14 laptops on which another program had UDP 4746, each wired to one desk with 7 slots. 49 of 60 messages were late, and SOS by up to 143 s. With 7 such laptops, or 14 that could hear, none was. `a28b1ab` has it too.

**Cause.** A node that hears nobody says in its beacon that it may have many ways in, so that a crowd which it walks into does not all call it. The desk therefore does not become a hub for it, and leaves the call to others.

**Fix,** in the radio (`radio/lan/deaf.go`). One that has heard no other's beacon to a group for 6 ticks sets "wants an answer" in its own. Answers come to its own port, so it hears its neighbours after all, and names its true ways in. `b099ad5` answers too.
The other idea was that a laptop learns of its deafness from being called by one that it cannot hear. That would not help those which still wait for their first call.

Fourteen real laptops whose firewalls dropped UDP 4746, each wired to one desk, and 60 messages:

| laptops | desk | late | worst |
| --- | --- | --- | --- |
| `1bdd30c8`, two runs | `1bdd30c8` | 51 and 49 | over 120 s |
| the same, with the port open | `1bdd30c8` | 0 | 3.6 s |
| fixed, three runs | fixed | 0 | 6.3 s |
| fixed, two runs | `b099ad5` | 0 | 5.0 s |

**Tests.** `TestRadioThatHearsNoGroupFindsItsNeighbour`, `TestOnlyADeafRadioAsksForAnswersAndLessOftenInACrowd`.

**Cost.** A deaf radio asks less often the more answer. That holds them to 8 a second until 96 come at once, and beyond that it asks every 12 s. A radio that is alone gets none.

**A second fix,** in the mesh, for a laptop that no UDP reaches at all. One that has had a link, and ten seconds later has still never heard a beacon, names one way in.
Its later turns then come in time (`TestLaptopsThatHearNoBeaconsGetTurnsInTimeOnceTheyHaveBeenCalled`). It was not run on real laptops.

**Still open** for such a laptop's first turn, for one of an earlier release, and one that hears a group elsewhere, as from a second node on its machine. `TestKnownBugLaptopsThatHearNoBeaconsWaitLongForTurns` shows the node's part: a turn comes after 73 s, and after 17 s for laptops that name one way in.
