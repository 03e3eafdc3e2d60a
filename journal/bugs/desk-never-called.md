# Among firewalled laptops, a desk that came back was never called

**Found by** a model tester, on real nodes: 14 laptops had no link 100 s after their desk had restarted. [The fix for fifty laptops](firewalled-crowd.md) brought it in.

**Cause.** A lone phone among walled ones is presumed to be walled, and waits for the one dial that goes to such phones. That went by rank, which grows with the time apart, so the laptops always won.

**Fix.** Walled phones are tried in turn: one that has never been tried first, and then the one that was tried longest ago. The tester's script now takes 7 s.
Going by the fewest failures, as the tester also suggested, would let one new laptop take every turn until it had failed as often as the rest.

**Tests.** `TestLaptopAmongWalledOnesCallsADeskThatComesBack` and `TestEachWalledLaptopIsTriedAgainInItsTurn`.

**Cost.** None seen: thirty laptops have all SOS 8 s after a late desk has started (one run). The simulated radio has no walls.

That left [a laptop that opens its firewall](opened-firewall-waits.md) to wait for its turn.
