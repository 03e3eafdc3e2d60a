# Thinning deleted files that it could not read, with own SOS in them

**Found by** a model tester.

**How it showed.** A full desk's older files gave EIO for 150 s. It removed eight, and then lacked about 350 of its 2,250 saved SOS for good. Most were on no other node.

**Cause.** After 60 drafts that had met a failed read, the next was accepted, whatever it lacked. That was meant for one dead sector.

**Fix.** Such segments are now [left alone](bad-sector-stops-thinning.md). A draft that lacks something is accepted only when nothing else can be thinned, the disk as a whole can be read, and no file lacks over a quarter of its bytes, or one sector.

**Not taken.** To set such files aside: only a start takes messages back from those.

**Test.** `TestThinningDeletesNoFileThatItCannotRead`. In the tester's script the desk lacks none.

**Cost.** A file that stays mostly unreadable keeps its room until the operator removes it. While many do, later messages are given up sooner.

**Left.** In that last resort, own messages in a few sectors that would have read again are lost, unless `own0` or `own1` has them. The choice there is between those and every new SOS.
The split of a long segment, after a lower limit or an upgrade from format 1, does the same to a few sectors that fail for over a minute (`TestKnownBugSplitLosesOwnMessagesInASectorThatFailsForMinutes`).
A file can be cut only from its end, and [to leave it whole](bad-sector-stops-thinning.md) was tried, and left the rest no room.

**Test today.** `TestOwnMessagesThatCannotBeReadForMinutesOutlastAFlood`. The tests that are named above are gone.
