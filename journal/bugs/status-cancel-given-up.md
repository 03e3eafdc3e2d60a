# Thinning took a cancel that was sent as status, and kept the call

**Found by** a model tester. 58 of 60 cancelled calls were open again.

**Cause.** Only SOS were spared as sequels.

**Fix.** Both kinds are, from the first thinning on.

**Test.** `TestCancelOfEitherKindStaysWithItsCall`.

**Cost.** Each thinning reads its segment twice.

**Test today.** `TestCancelOfEitherKindStaysForAsLongAsItsCall`. The tests that are named above are gone.
