# Past its memory, the list showed cancelled calls as open

**Found by** a model tester.

**How it showed.** 2,110 of 12,000 cancelled calls were open after a restart.

**Cause.** That of [callers at an old place](moved-callers-at-old-place.md).

**Fix.** The same.

**Test.** `TestPastItsMemoryTheIndexShowsCallsWholeOrMarked`.

**Cost.** None.

**Test today.** `TestACutIndexShowsEachCallRightlyOrNotAtAll`. The tests that are named above are gone.
