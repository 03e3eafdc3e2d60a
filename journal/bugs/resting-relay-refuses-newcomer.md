# A resting relay refused a newcomer for a minute

**Found by** a tester, which was a model, on real nodes (`resting_relay_refuses_newcomer`). A boat's SOS took 64 s if one byte of its beacon matched a neighbour's of the relay.

**Cause.** The relay took that neighbour's link for the ghost of the boat, until the neighbour had answered a later heartbeat. At rest those are 32 s apart.

**Fix.** A resting link that is under that suspicion is probed, and the answer counts as well. The SOS now takes 4 s, and the boat's second dial is taken.

**Test.** `TestRestingNodeSoonTakesANewcomerThatLooksLikeANeighboursGhost` failed without the fix. It also failed on the first form, which probed only the first of two such links.

**Cost.** One probe for each newcomer whose byte matches.
