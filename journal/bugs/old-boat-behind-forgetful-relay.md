# A boat that runs `7fbccfa` was not searched behind a forgetful relay

**Found by** a model tester. The boat's old messages do not reach a phone with room, if their times are in the span that the relay has forgotten.

**Cause.** That release answers neither a search that is passed on nor [a recall](fast-clock-hides-present.md). It answers only a neighbour's plain asks, by key.

| option, on paper | why not |
| --- | --- |
| The relay fetches the whole span from such a boat | It cannot tell what it has had, so every link to such a phone would bring all of its history again. |
| The relay puts the town's asks to the boat as its own | This would work. But answers carry no number, so the relay needs a queue for each link that tells the town's from its own, within the 16 asks that the boat allows. All of that would be for one old program, and a slip would have the boat ban the relay. |

**Fix.** The second (now `pipe/earlier.go`). The queue proved simple, since the relay's own search and the town's asks can take turns: only one of the two is ever unanswered.

**Test.** `TestBoatOfAnEarlierReleaseIsSearchedBehindAForgetfulRelay`. It checked only that the relay offers a way, and now searches the boat by it over a hundred times.
On real processes, a town got 300 old SOS of a boat of `7fbccfa` through a relay of 200 KB in 3 s. With a relay of `5668655` it had none after a minute.

**Cost.** No change of format. A tour takes in such neighbours too, within its hundredth of the radio.

**Left over.** That release does not itself search beyond a forgetful relay, so the boat gets only what the relay still knows of.

**Retired** with [version 3 of the link](../design/link-version-3.md), to which no such release can link. The code and those tests are gone.
