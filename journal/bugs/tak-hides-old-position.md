# TAK showed an old position as a fresh one

**Found by** a model tester (`tak_hides_old_position`). A position of 10 hours ago gave the same event as a fresh one.

**Cause.** An event is dated by the sending machine, and left out the position's own time. CSV and CAP lacked `position_stale` too.

**Fix.** The remarks give that time, and say if the caller has written since. CSV has a last column for that, and CAP a parameter.

**Test.** `TestAnAlertSaysHowOldItsPositionIs`, which failed before. **Cost.** One more column.
