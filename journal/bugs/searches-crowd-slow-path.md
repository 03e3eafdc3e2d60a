# Searches of a full relay took a quarter of a slow path

**Found by** a tester, a model, on real nodes. It came with [the fix for a town that was current too soon](current-before-relay-searches.md), before any release had that. At 320 kbit/s, 3,000 SOS took 68 to 75 s, where they had taken 51 or 52.

**Cause.** Those searches were paced by the rate of the two radios. With a fast neighbour at each end that is 50 Mbit/s, so all that was still to come was listed again every second.

**Fix.** Such a search also waits until the link has brought twenty times what the last one listed. The tester's script then took 52 to 54 s in three runs. In 20 runs of the act `boat`, the town's count was right within 5 s.

**Test.** `TestSearchesOfAFullRelayTakeLittleOfWhatItsLinkBrings`: all but messages took 42% without the fix. The first fix's test now has messages of 1,000 bytes, so that its link brings enough in the same time.

**Cost.** On a slow path with a long list, a node learns later of what the relay has given up. A search that a relay's word of missed messages calls for is still paced by the radios.
