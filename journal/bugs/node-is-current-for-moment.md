# A node behind a slow relay was current for a moment

**Symptom.** Behind a slow relay in a burst, a phone said that it was current while it lacked thousands of SOS. [The draws found it](../design/tests-of-luck.md#what-the-draws-found).

**Cause.** Over a bridge, a relay tells how many messages are still on their way to it. It stopped as soon as one of its searches listed any of them, and a search in a backlog always does.

**Fix.** A relay with room goes on telling, except to the link that it is fetching from. A full one still does not: it may be fetching what the neighbour has had for long.

| 400 draws of that row | before | after |
| --- | --- | --- |
| the most that a phone lacked while it was current | 2,807 | 1,171 |
| the longest such claim, with over 1,000 lacking | 10.5 s | 0.5 s |
| draws with such a claim | 52 | 20 |

**Left.** In the one such draw that was read, the claim was in the burst's first three seconds, before word of the queue had crossed two slow hops.

**Tests.** `TestPhoneBeyondABridgeIsToldOfWhatASearchHasFoundForItsRelay`. `TestSlowPhoneSaysThatItIsBehind` now fails on any draw that lacks over 2,000.
