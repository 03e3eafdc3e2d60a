# A boat that runs `7fbccfa` is not searched behind a forgetful relay (open)

**Found by** a model tester. The boat's old messages do not reach a phone with room, if their times are in the span that the relay has forgotten.

**Cause.** That release answers neither a search that is passed on nor [a recall](bug-fast-clock-hides-present.md). It answers only a neighbour's plain asks, by key.

| option, on paper | why not |
| --- | --- |
| The relay fetches the whole span from such a boat | It cannot tell what it has had, so every link to such a phone would bring all of its history again. |
| The relay puts the town's asks to the boat as its own | This would work. But answers carry no number, so the relay needs a queue for each link that tells the town's from its own, within the 16 asks that the boat allows. All of that would be for one old program, and a slip would have the boat ban the relay. |

Neither was built. The boat's live messages cross, and its old ones do once it is upgraded, or links to a phone that has not forgotten their time.

**Test.** `TestBoatOfAnEarlierReleaseIsSearchedBehindAForgetfulRelay` is expected to fail.
