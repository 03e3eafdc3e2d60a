# A desk that takes no calls gave turns too slowly on a long path

**Found by** a tester, a model, on real nodes: a firewalled desk with 7 slots and 14 laptops, at a round trip of 600 ms. 31 of 60 messages were late, and SOS took up to 50 s. With no firewall, or with it on the laptops, all came in 12 s. At 200 ms they took 29.8 s. `a28b1ab` has it too.

**Cause,** from a trace. The hub waited about 10 s for each laptop to call. It then dialled one or two at a time, to leave slots open for callers that never came.

**Fix.** A node notes whether each phone called for its last turn. A hub does not wait for one that did not, and dials those in all of its slots together, as it does phones that it has yet to meet.

The slowest SOS in seconds, to within 3, of whole nodes in virtual time, at a desk with 7 slots. Commit `b87d8567` has the switches and the worlds. Real sockets were not run again.

| laptops, round trip | before | dials together | and no wait | and together from the first turn |
| --- | --- | --- | --- | --- |
| 14, 0.2 s | 25 | 25, 27 | 9, 9 | 10, 9 |
| 14, 0.6 s | 47 | 33, 30 | 26, 22 | 17, 16 |
| 14, 1 s | 78 | 44, 42 | 40, 44 | 28, 22 |
| 28, 0.2 s | 45 | 27, 27 | 18, 14 | 13, 15 |

**Test.** `TestDeskThatTakesNoCallsGivesTurnsInTime`.
