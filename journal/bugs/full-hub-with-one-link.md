# A full hub with one link passes on only what it holds (open)

**Found by** a model tester, as a lead, and repeated on real processes. A hub with `--max-links 1 --max-bytes 300KB` is the only way between a boat with 5,000 messages and a new desk.
The desk stays at the hub's 550. It says `catching_up`, and counts the rest as `unavailable`. With `--max-links 2` it has all of them within a minute.

**Cause.** [An errand](../design/errands.md) carries a message between two links that are up together, and this hub never has two.

**Left to try.** Errands that outlast their link: the hub would fetch 2,048 messages into memory in the boat's turn, and hand them over in the desk's. That is a new mechanism, and it needs a round of turns for each 2,048.
A search beyond the hub would have to be held over in the same way, once the hub has forgotten the keys. Not attempted.

**Test.** `TestKnownBugFullHubWithOneLinkPassesOnOnlyWhatItHolds` is expected to fail.
