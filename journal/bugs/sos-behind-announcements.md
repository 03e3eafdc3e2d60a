# Announcements of backlog held an SOS for 40 s

**Found by** a model tester, on a 64 kbit/s tunnel with a backlog of 48,000.

**Cause.** Announcements are control records, which go past the window.

**Fix.** Once control has put 8 KB more on a link than an SOS waits for, old keys are not announced there until its queue has emptied, and the neighbour is told to search. The slowest SOS took 2 s.

**Test.** `TestAnnouncementsOfBacklogDoNotHoldUpAnSOS`.

**Cost.** A search in place of those announcements. A node of 7fbccfa finds them at its periodic search.
