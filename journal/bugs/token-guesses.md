# Guesses at the token were not limited

**Found by** a model, reading the manual. Anyone on the network could try tokens as fast as the node answered.

**Cause and fix.** An address now has 20 different wrong tokens, and then one in 5 s. Past that even the right one is refused, or the limit would hide nothing. The node's own machine is spared, at any of its addresses (at first only loopback was, as a second model tester found): behind a proxy, one guesser would shut out every SOS. A program with many addresses gets many rations. The roles' tokens have at least 16 characters and are not limited, since a prankster would demote the crews behind his router.

**Test.** `TestGuessesAtTheTokenAreLimited`. **Cost.** A guesser shuts out others at his own address.
