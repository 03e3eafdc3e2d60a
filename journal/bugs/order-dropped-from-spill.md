# A full newcomer never got some standing orders

**Found by** the outside check, in one run of the act `county` on a loaded machine. A newcomer of 1 MB said that it was current, and listed replaced editions of seven notices. Its folder had the keys of 27 orders as missed.

**Cause.** A neighbour names each order once on a link. One that was waiting in memory for a busy disk just then counted as had, and was later let go as too old to keep. One that had been named could also make way there for later backlog.

**Fix.** The spill remembers which of its messages have been named as orders. It does not let them go for their age, and any that has made way is fetched again once the disk has caught up.

**Test.** `TestOrderThatWaitsForABusyDiskIsKept`.

**Cost.** None.

**Not proven** to be the cause of that run, which did not come again in ten. The folder fits it, and in four runs that logged their state the orders were named while the spill was in use.
