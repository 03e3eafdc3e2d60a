# A boat's SOS waited behind keys that nobody has

**Found by** a model tester. A phone that knew the keys of many messages that it lacked took 40 s to get a boat's SOS, whose keys were among them.

**Cause.** A search finds no key that both ends know. Such messages are asked for one by one, and vain questions get a hundredth of the radio: 100 a second on Bluetooth.

**Fix.** If it lacks over 256, a new link [lists the SOS among its latest arrivals](bug-fast-clock-hides-present.md), and the node fetches those that it lacks. Later arrivals are announced anyway.
At first that began only if the questions would take 5 s. A model tester then showed that a turn at a hub is far shorter, and starts at the same keys each time, so the SOS never came.

**Tests.** `TestBoatsSOSDoNotWaitForKeysThatNobodyHas`, `TestRecallGoesOnFromTheLastTurn` and `TestNodeThatLacksManyDoesNotHaveEachNewLinkRecallItsSOS`.

**Cost.** 13 bytes for each SOS in 16 MiB of the neighbour's log, on at most a twentieth of the radio.

**Left over.** Status still waits its turn, which at a hub may never come, as do older arrivals, and those of a link that begins while the last list is being paid for.
`TestStatusBehindKeysThatNobodyHasComesInShortTurns` is expected to fail.
