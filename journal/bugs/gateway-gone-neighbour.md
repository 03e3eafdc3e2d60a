# A gateway that had gone held up all that was spare

A gateway counted a piece as waiting while any neighbour probably lacked it. One that had died kept a poor link in its map, so a sending left the lack over a half, and too low to be worth another. The queue showed 35 packets on an idle channel. Receipts, stations' reports and check-ins wait for an empty queue, so none left. Calls still crossed.

A piece now waits only if the gateway means to send it, or a neighbour that has just been heard lacks it. `TestNothingWaitsForANeighbourThatHasGone` covers it.
