# "Passed" was shown for messages that no other phone had

**Found by** a model tester. A boat had 2,500 SOS, and its 2 MB neighbour took 1,792. After the neighbour's restart all 2,500 were passed.

**Cause.** "Passed" was inferred in two ways: from an echoed clock, for what had been sent before it, and from a neighbour's finished search, for all that was older than the link.
A search also finishes over keys that were declined or forgotten, an echo comes before the neighbour's sync, and its 16 bits wrap.

**Fix.** Both inferences are gone, with the resending that only served them. The origin asks about its own messages by key, and the neighbour answers, after a sync, with those that
it has stored (`node/passing.go`). The origin writes the answer down, and shows it once that is synced. The log has stretches of passed messages in place of one prefix
(`store/passed.go`). Each is as long as it can be, so thinning drops the earlier ones. A record for each message would have been pinned for ever, and could have filled the room for marks.

**What failed.** To ask about every message of a catch-up took a Bluetooth fill of 30-byte messages from over 86% of the rate to 71%. So status waits for the slow rounds until the neighbour has caught up.
With the questions, overload world 3 (58 kbit/s) was up to 2 s late. Rounds now pause while live messages wait, and it holds again, but it is near the limit: any change in timing may tip it.
At first a neighbour answered only for what it held at that moment. A small relay gives a message up within seconds, or has it only in memory when asked, and the outside check then saw an SOS that everyone had stay not passed.
So one that was given up counts, as it would have a moment earlier, and a question about one in memory is answered when it is written.
It also saw 82 SOS pass 22 s late on a slow wire: their questions went with a lost link, and the rounds had 4,000 to go through. Hence the sweep, which is paced by acknowledgements.

**Tests.** `passing_test.go` in `node`, and `TestEachMessagePassesByItself` in `store`. The scripts of all three finds failed before, and pass.

**Cost.** About 30 bytes on the air for each message at its first hop, and two more syncs before it shows. 24 bytes of memory for each message that has not passed. A neighbour of 7fbccfa or earlier does not answer, so nothing passes
by it. A message that a full neighbour only carries stays not passed. The `passed` record has a second form.
