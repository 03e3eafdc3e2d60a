# After a restore, `export --follow --open` left ended calls open

**Found by** a model tester.

**How it showed.** 10 of 10 calls that came back by catch-up, already cancelled, were never printed again. Two model testers found it apart.

**Cause.** That of [the missed cancel](feed-misses-cancel-after-damage.md). The reprint came once, before the catch-up.

**Fix.** The same.

**Test.** `TestAFollowerIsGivenWhatItMayHoldAndNothingFromElsewhere`.

**Cost.** None.

**Test today.** `TestAReaderThatStopsWhileEveryCallIsPrintedAgainIsGivenTheRest`. The tests that are named above are gone.
