# An order stood after its end, when each alert named only the one before

**Found by** a model tester.

**How it showed.** An evacuation for Ash and Birch, an all-clear for Ash, and then one for Birch that referred to the all-clear. Birch's order stood, Ash's all-clear was withdrawn, and the command exited 0.

**Cause.** Nothing went on from a referred notice to the alert that it had only narrowed.

**Fix.** An alert also ends, in its own areas, what is left of its chain's first (`internal/capxml/chain.go`). An end that was read early is passed on when the alert between is read.

**Test.** `TestSequencesComeToTheSameInAnyOrder`.

**Cost.** One more request for each alert.

**Test today.** `TestAnOrderEndsOnExactEvidence`. See its stories "each names the last" and "each end names the last". The tests that are named above are gone.
