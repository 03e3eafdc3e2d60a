# Calls that a desk hears on a stale clock jump the queue once that is set (open)

**Found by** a model tester (`calls_heard_on_stale_clock_jump_queue`). A desk started a day behind, heard a call, and was put right. That call had then waited a day, with no "?".

**Cause.** A call that is heard live is dated by its arrival. Its sender's date is used only if the desk's clock has gone back.

**Left to try.** Use it too, if it was ahead on arrival and the desk's clock has since stepped up to it. No fix was tried.

**Test.** `TestKnownBugACallHeardOnAStaleClockHasWaitedADayOnceThatIsSet`.
