# A sender whose clock lay in a neighbour's forgotten span was never fetched

**Found by** a model tester, by reading.

**Cause.** No search covers that span, and an old message that was pushed there was dropped even if its sender's latest time showed it to be new.

**Fix.** An origin sends its latest 32 unpassed messages of that span once on each link, and a node takes any that it cannot have had, and passes it on. At first it sent all. A boat then trickled 8,000 through a relay that was already level, and the act "forgetful" saw it flicker to `catching_up` at its end.

**Test.** `TestLatestOwnMessagesAreSentOnceToANeighbourThatCannotSearchForThem` and `TestForgetfulNodeTakesAnOldMessageThatItCannotHaveHad`.

**Cost.** Up to 32 needless copies on each such link.

**Later,** any more, and those that only a relay has, came to be [found by their order of arrival](fast-clock-hides-present.md). `TestForgetfulNodeFetchesASlowClocksMessageFromARelay` shows it.
