# "Passed" to a neighbour that never searched there

**Found by** a model tester. A boat's 5 SOS lay in its neighbour's forgotten span, and all showed as passed.

**Cause.** The search skipped the span, and its end counted as proof.

**Fix.** See [the fuller entry](passed-nobody-has-it.md). The SOS [now cross too](slow-clock-never-fetched.md).

**Test.** `TestPassedNeedsProof`.

**Cost.** As there.
