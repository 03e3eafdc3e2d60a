# A process that was held up could take a finished read or write for a hung disk

**Found by** a model that read the store's tests for ways to fail by chance. It was not seen to fail one, nor on the program itself.

**Cause.** `endsWithin` waited for the work or for a timer of at most 0.25 s. If the process was paused or starved for that long, both were ready, and Go chose between them at random.
The write then failed as stalled, or the read counted as late. Most of the store's tests have that timer in real time.

**Fix.** When the timer has come, it looks at the work once more.

**Test.** `TestWorkThatHasEndedIsNeverTakenForAStall`.

**Cost.** None.
