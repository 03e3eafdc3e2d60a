# A stale cursor passed once a start had taken messages back

**Found by** a model tester, who tried to break [the second copy of own messages](running-copy.md), which brought it in. After a running backup was unpacked over the folder, a reader with a cursor
from the lost stretch was not told, and never got 10 of 30 saved SOS.

**Cause.** A start appends the messages that it takes back before it notes its run. So that stretch counted as the old run's, though it had other messages at each place.

**Fix.** The new run begins where the log ended when the start found it.

**Test.** `TestMessagesThatAStartTakesBackAreOfTheNewRun`, and the tester's script in its three forms.

**Cost.** None.
