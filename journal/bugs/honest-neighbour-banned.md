# A forgetful relay banned an honest neighbour

**Found by** CI: `TestRelaysThatHaveForgottenTheirKeysHideNothing` failed about 1 run in 25. A wiped town stopped 400 to 2,000 messages short for a minute.

**Cause.** A neighbour is banned for asking for everything three times over, and "everything" was the keys that the node remembers. A small relay remembers a few thousand, and passes on
any number. So the next relay, which had asked once for each, was banned for a minute, and the chain was cut.

**Fix.** "Everything" is also at least all that has come through the node in this run.

**Wrong guesses.** I blamed the latest change, to [tours](origin-hides-own.md), and then an errand that is never passed on again. A trace of each node's links showed that one had gone.

**Test.** `TestNeighbourMayAskOnceForAllThatPassesThroughAForgetfulRelay`. Without the fix the ban comes after 16,300 messages.

**Cost.** A leech gets more from a forgetful relay before it is banned: as much as from a phone with room.
