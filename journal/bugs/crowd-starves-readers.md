# With more readers than connections, none got a page

**Found by** a model tester, in the fix for readers that held an SOS. Of 300 prompt readers that tried again, none got a whole page in 12 s.

**Cause.** Time in the queue added up over a page's steps, and the doorman closed whoever had waited longest, which was the page nearest its end.

**Fix.** Of those that queue it closes the newest, and only after the latest connection has said what it wants. Otherwise the accept loop would close one for each retry before any of them had queued.

Package `client`, and so each command, repeats a read that is turned away like that, for up to 10 s.

**Tests.** `TestTheFirstInAQueueAreAnsweredHoweverManyFollow`, `TestAReaderThatIsTurnedAwayAsksAgain`. **Cost.** Beyond the cap, a new reader is turned away where it used to wait to be accepted.
Against 300 readers that try again with no pause, about 70 pages a second are now whole, but `history` still lost the race for a place in 2 of 6 tries.
Left to try: leave newcomers in the system's listen queue for as long as that is under a second old.
That was weighed, and not built. An SOS waits in the same queue, so it would pay that second, and under a lasting crowd readers would be closed all the same (`TestKnownBugReadersBeyondTheCapAreClosed`).

**No fix is possible** but a higher cap. A process has finitely many files, and cannot tell an SOS from a reader until it has accepted the connection. So under a lasting crowd it must end some reader for each that it accepts.
A 503 in the place of the close was weighed: the released `client` repeats a read that is closed, and fails at a 503, so its commands would do worse.

**The cap was then scaled.** It is a quarter of the limit on open files, up to 1,024, where it stopped at 256. So 896 may wait for news, and not 128 (`TestConnectionsLeaveFilesForTheStore`). Stalled readers can hold four times the memory. The tests with crowds follow the cap, and so have four times the clients.
