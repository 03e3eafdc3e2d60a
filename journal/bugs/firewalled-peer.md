# A firewall kept half of all pairs from linking

**Found by** a model tester: a laptop with an ordinary stateful firewall named an open node, and in half of the pairs an SOS waited one to two minutes.

**Cause.** The open node heard the laptop and dialled it, which hung. The laptop's own dial got through, but crossed dials were settled by id
alone, so the open node refused it whenever its id was the lower, in favour of a dial that could never work.

**Fix.** The driver knows whether a dial has a connection yet, and now says so with `Asked` (`Event.Unreached`). A caller beats a dial that the
caller has seen nothing of. The pair still cannot hold two links, since the node closes its dial before it accepts.

**Not done.** "A caller beats a dial to a phone whose last dial failed" needs no help from the driver, but after two crossed dials have failed
both ends give way, and both fail again. Having the driver fail its own dial first does not work either: the node dials again on `Down`, before it sees `Asked`.

**Test.** `TestCallerBeatsAnOwnDialThatHasNotGotThrough` and `TestCallSaysWhetherAnOwnDialHasGotThrough`. In the tester's script all 12 SOS now cross in 2 to 3 s.

**Cost.** One more field in `radio.Event`, which drivers may leave unset. The open node is the one that must be upgraded.
