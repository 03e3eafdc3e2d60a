# A desk that takes no calls gives turns too slowly on a long path (open)

**Found by** a tester, a model, on real nodes: a firewalled desk with 7 slots and 14 laptops, at a round trip of 600 ms. 31 of 60 messages were late, and SOS took up to 50 s. With no firewall, or with it on the laptops, all came in 12 s. At 200 ms they took 29.8 s. `a28b1ab` has it too.

**Cause,** by reading. A laptop that calls a hub gets its turn soon, but the hub itself calls only one that has waited for about 10 s, and the slot is then held for the five round trips of the dial. A message needs two turns.

**Test.** `TestKnownBugDeskThatTakesNoCallsGivesTurnsSlowly`.

**Left to try.** Nothing was built. [Other lengths of turn](hub-on-long-path.md) did not help a hub that takes calls.
