# A follower was not told of messages that were given up at the end of history

**Found by** a model, by reading. A test confirmed it: under a limit that own messages fill, a follower passed 2,985 given-up messages with no word. With room for any of others' it did not show.

**Cause.** The count travels on the next message. If thinning left none after the gap, the cursor passed it all the same.

**Fix.** Thinning spares the latest plain status, as it does an order, so every gap before that has a message after it.

**Not taken.** To leave the cursor before the gap would make every program that waits on its cursor spin. To count backwards from a cursor would blame a live follower for what it has seen.

**Test.** `TestFollowerIsToldOfMessagesThatWereGivenUpAtTheEndOfHistory`.

**Cost.** One message's room, and one read at a start from a checkpoint.

**Left.** SOS, words on calls and orders that came after the last plain status still go uncounted in that state, and so may more after a start from a checkpoint (`TestKnownBugFollowerIsNotToldOfSOSThatWereGivenUpAtTheEndOfHistory`).
To spare those too was tried, and [reopened calls](bug-latest-outlasts-its-end.md).
