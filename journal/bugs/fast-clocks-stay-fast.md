# Fast clocks that are put right together keep their fast dates

**Found by** a tester, which was a model, on real nodes (`two_fast_clocks_stay_fast.py`). Two nodes were an hour fast, and both were put right. The next SOS was dated 3,598 s ahead.
A desk that got it in a catch-up said that it had waited 1 s, marked as unsure, where it had waited 44. `8177236a` is right, and so is today's node if its neighbour's clock always was.

**Cause.** It came with [the dates that do not go back](clock-set-back-unheard.md). Most of the senders that the node has heard have passed its clock, so it takes that clock to have been set back.
By the code, that lasts until the clock has passed the node's dates, or until a restart after true dates have come to prevail among its last 256 arrivals.

**Open.** No fix was tried. The folder is the same as if both clocks had been right, and this one had then been set back. A neighbour's new, true dates would be the same as those of one that was set back too.
There a date by the clock hides an SOS from a node that has forgotten that time, which is worse than a wait that is too short. So the fix of that was not undone.

**Test.** `TestKnownBugFastClockThatIsPutRightKeepsItsDatesAmongOtherFastOnes`.
