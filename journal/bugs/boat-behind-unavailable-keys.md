# A boat's SOS waited behind keys that nobody has

**Found by** a model tester. A phone that knew the keys of many messages that it lacked took 40 s to get a boat's SOS, whose keys were among them.

**Cause.** A search finds no key that both ends know. Such messages are asked for one by one, and vain questions get a hundredth of the radio: 100 a second on Bluetooth.

**Fix.** If it lacks over 256, a new link [lists the SOS among its latest arrivals](fast-clock-hides-present.md), and the node fetches those that it lacks. Later arrivals are announced anyway.
At first that began only if the questions would take 5 s. A model tester then showed that a turn at a hub is far shorter, and starts at the same keys each time, so the SOS never came.

**Tests.** `TestBoatsSOSDoNotWaitForKeysThatNobodyHas`, `TestRecallGoesOnFromTheLastTurn` and `TestNodeThatLacksManyDoesNotHaveEachNewLinkRecallItsSOS`.

**Cost.** 13 bytes for each SOS in 16 MiB of the neighbour's log, on at most a twentieth of the radio.

## Status in short turns

Status still waited its turn, which at a hub might never come: each turn asked for the same first 2,000 or so. So did older SOS, and those of a link that began while the last list was being paid for.

**Fix.** The node remembers the last key of each kind that a phone denied, if its link ended with more to ask (`node/vain.go`). Every other turn with that phone goes on from there, and comes round to the top.
The turns between begin with the newest, as before. A turn that went on calls for one more, so that what the phone has newly got does not wait for the next news.

| option, on paper | why not |
| --- | --- |
| Always go on | A boat's newest would wait for a whole round of the keys. |
| Ask both stretches in each turn | Every turn of a hub gets longer, and live messages wait. |
| Recall status too | 13 bytes for each of 50,000 messages, on each new link. |

**What I got wrong.** At first it went by the phone's address. The test's visitor has a new one each time, as real phones may, so it now goes by the id in its greeting.

**Tests.** `TestStatusBehindKeysThatNobodyHasComesInShortTurns` and `TestTurnsThatGoOnDoNotPutOffTheNewestForLong`.

**Cost.** Only where a turn cannot cover the vain keys: a message under one of the first of them can come a turn later, and there is one more call for each turn that went on.

**Left over.** It comes, but not in time: two turns for each 2,000 vain keys ahead of it, and a quiet mesh has a turn only every ten minutes. A restart begins at the top.
`TestKnownBugStatusBehindKeysThatNobodyHasIsLateInShortTurns` is expected to fail.
