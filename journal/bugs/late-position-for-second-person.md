# A late position reopened or moved a second person's call

**Found by** a model tester, with `late_fix_reopens_second_persons_call` and `late_fix_moves_second_person`. The page was closed during a search for the position, and opened again at a shelter. With no press, it pinned the second person there, and reopened his call if a desk had closed it. No release has this: it came with `second-persons-position.md`.

**Cause.** The position was owed to that call whatever had happened since. **Fix.** A call that is seen to have ended is owed nothing. A late position never goes to the others, and an alert says so.

**Wrong guess.** That she is still beside them while her own call is open. The first fix sent it then.

**Test.** `TestALatePositionNeverGoesToASecondPerson`. **Cost.** If she has stayed, and the search took five minutes or met a reload, she must give his position by hand.
