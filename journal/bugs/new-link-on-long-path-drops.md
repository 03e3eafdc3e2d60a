# New links on a long path dropped under a backlog

**Found by** a model, on two real nodes whose round trip jumped from 20 ms to 2.5 s (`path_grows_long.py`). The jump dropped their link, and in 3 runs of 6 the next two dropped too. SOS then took up to 57 s.

**Cause,** from a trace. The end that dialled had yet to time a round trip, and took it for 400 ms. Its neighbour had a backlog, promised a frame in every 150 ms, and was then stopped for a round trip by TCP's first window.

**Wrong guess.** That the radio took a record which had only partly come for silence. It counts any byte.

**Fix.** Until a link is timed, a dial of over 6.5 s gives its round trip, as a quarter of that. In eight runs no new link dropped, and the worst SOS took 22 s.

**Test.** `TestNewLinkAfterASlowDialOutlastsItsFirstRoundTrip`.

**Cost.** A neighbour that dies just after so slow a dial is given up about 5 s later.

**Left** (`TestKnownBugPathThatSuddenlyGrowsLongLosesItsLink`). The jump itself looks like a dead link, and the new dial takes 10 to 15 s. Status came about a second late in 2 of those 8 runs.

**A second tester,** also a model, saw status 8 s late in 1 run of 4 on a busy machine. A neighbour of an earlier release still drops new links from its end:
beside `8177236a`, SOS took 52 to 59 s in 4 runs of 8, and as long in 4 of 8 before the fix. To upgrade it is the cure.
