# A boat's SOS waited behind keys that nobody has

**Found by** a model tester. A phone that knew the keys of many messages that it lacked took 40 s to get a boat's SOS, whose keys were among them.

**Cause.** A search finds no key that both ends know. Such messages are asked for one by one, and vain questions get a hundredth of the radio: 100 a second on Bluetooth.

**Fix.** If that would take over 5 s, a new link [lists the SOS among its latest arrivals](bug-fast-clock-hides-present.md), and the node fetches those that it lacks. Later arrivals are announced anyway.

**Tests.** `TestBoatsSOSDoNotWaitForKeysThatNobodyHas` and `TestNodeThatLacksManyDoesNotHaveEachNewLinkRecallItsSOS`.

**Cost.** 13 bytes for each SOS in 16 MiB of the neighbour's log, on at most a twentieth of the radio.

**Left over.** Status still waits its turn, as do older arrivals, and those of a link that begins while the last list is being paid for.
