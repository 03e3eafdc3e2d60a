# A crew was not told of news that arrived out of order

**Found by** reading the alerts, after a model tester showed that a close could hide an earlier update that had not arrived yet.

**Cause.** A catch-up brings the latest messages first, and the page looked only for updates later than the one that its reader had seen. "We moved to the church" could arrive behind "Hurry", with no alert.

**Fix.** The page also remembers how much of the caller's news its reader had, and alerts when there are more. Its "resolved" and its close give that number as `heard`, so they do not outlast such an update.

The first version counted only texts, and a model tester showed that a move with no words was still silent.

**Test.** `TestEarlierNewsThatComesLateIsToldAndUndoesAClose`. **Cost.** About 10 bytes in a claim.
