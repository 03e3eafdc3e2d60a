# The Go client's `Call` had a version that covered calls which it left out

**Found by** a model, from reading.

**Fix.** [As in `mobile`](mobile-close-ends-unseen-duplicate.md), it covers that call alone. `Group` has both.

**Test.** `TestACloseReachesDuplicatesOnlyIfTheyWereRead`. **Cost.** An upgrade step.
