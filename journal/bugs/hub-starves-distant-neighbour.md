# A hub starved its one distant neighbour

**Found by** a tester, a model, on real nodes: a desk with 7 slots, 9 near laptops, and one shelter at a round trip of 1.5 s. After 110 s the desk had none of the shelter's 300 SOS, and said that it was current. With all ten paths long, or a slot for each, nothing was late. `a28b1ab` has it too.

**Cause.** A neighbour can fake its round trip, so a node goes by the median of its links, here 1 ms. It gave up each pull from the shelter before an answer could come, counted those against the link, and closed it as useless. A turn of 3.5 s was also too short for a search and a fetch.

**Fix.** A hub believes the least round trip of a bridge, in that link's turn and in its patience with pulls.

**A first try** had every node do so. With 5% of a valley of 500 posing as bridges of 3 s and withholding what they offered, the SOS p99 rose from 0.7 s to 7 and 11 s. With hubs alone it stays at 0.7 s.

| real nodes, one run each | before | after |
| --- | --- | --- |
| 300 saved SOS at 1.5 s | none in 110 s | all in 17 s |
| the same at 1 s | 90 s | 13 s |
| late of 1,200, at 20 a second and 1.5 s | 989 | 0 |
| late of 6,000, at 100 a second and 0.6 s | 1,142 | 280 |

**Tests.** `TestOnlyAHubWaitsOutTheRoundTripOfItsOneDistantBridge` and `TestTurnOfADistantDependantGoesByItsOwnRoundTrip`.

**Cost.** A distant dependant, or one that poses as that, can hold a hub's slot for up to 27.5 s, and a pull of the hub's for several seconds.

## A busy hub was still late

The last row's late messages were all status, which took up to 59 s. The first try had none late in its one run of that.

A second tester, a model, then had SOS late too. With three of ten dependants at 1.5 s and 30 SOS a second, the worst took 36, 63 and 70 s in three runs. Before the fix, nearly all had still not come 35 s after the last send.
With one dependant at 1.2 s and 2,000 saved SOS at each end, all had crossed after 82 and 99 s. With a slot for each, all was on time.

A trace in virtual time showed two causes.

- **A crossing dial killed the new link.** Both ends dialled, and the dial that lost arrived 70 ms after the winner was up. The hub took its link for a ghost, and each end began again. A link that is younger than its own dial took is now no ghost.
- **The hub ended whichever turn was over,** and the distant ones' always were. A bridge is now worth 26 points more for each second of round trip beyond the quickest slot's, up to 20. A slot that is still dialling goes by its phone's last round trip.

The slowest SOS in seconds, to within 3, of whole nodes in virtual time. There was one run before, and two of the others. Commit `b87d8567` has the switches and the worlds. Real sockets were not run again.

| slots, distant, near, round trip | before | the first fix alone | both |
| --- | --- | --- | --- |
| 7, 5, 5, 1.5 s, busy | over 117 | 48, 51 | 3, 3 |
| 7, 3, 7, 1.5 s, busy | 108 | 36, 29 | 5, 5 |
| 7, 5, 5, 0.6 s, busy | 23 | 15, 16 | 3, 5 |
| 7, 6, 6, 1.5 s | 66 | 34, 36 | 18, 3 |
| 7, 8, 2, 1.2 s | 20 | 23, 22 | 21, 22 |
| 7, 10, 0, 1.2 s | 23 | 24, 24 | 22, 25 |

An early form of the second alone gave 93, 3, 14, 96, 23 and 63 s.

**Tests.** `TestBusyHubWithNearAndDistantDependantsIsOnTime`, `TestCrossingDialThatComesLateLeavesTheNewLinkAlone` and `TestHubEndsTheTurnsOfNearDependantsFirst`.

**Cost.** A dependant that poses as distant keeps its slot as long as one that poses as a hub. A phone that restarts just after it was dialled must call twice.
