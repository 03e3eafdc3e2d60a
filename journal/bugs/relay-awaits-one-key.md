# A full relay awaited messages that it had carried, or already held

**Found by** the outside check, in 1 run of about 40 of the act `forgetful` on a loaded machine. A relay said `catching_up` for one message for over 160 s. Both of its neighbours held the SOS that its folder lacked,
and a copy of the folder fetched it at once. The binary was very probably one with the fix in [owed-but-never-asked.md](owed-but-never-asked.md), which does not bear on a key that the store lists as missed.

**Causes.** Three ways to that symptom were found.

1. A message that the relay had carried for a neighbour was never stored while it was still in memory. Thinning moves the time from which a full phone wants messages, backwards too. The relay then fetched the
   message and dropped it, again and again, until it had carried nothing new for 30 s. A build that logged its state showed this in 3 runs of about 60, once for a single key.
2. A key that the store could not note was news to each search, and was put on the list of awaited keys each time. The message took off only one entry. The rest stayed for two minutes after the last key was added.
3. A tour that listed a message which the node held, in a time that it had just forgotten, put it on that list too. It was never asked for.

**Fix.** A carried message that the node has asked for, and has a use for, is stored. The list takes no key twice, and none whose message the node has had.

**Tests.** `TestNodeKeepsWhatItHasOnlyCarriedOnceItHasAUseForIt`, `TestOneMessageEndsTheWaitForAKeyThatTheStoreCouldNotNote`, `TestTourDoesNotMakeANodeAwaitWhatItHolds`.

**Cost.** Such a message may be forwarded a second time.

**Not proven.** The failure did not come again in 64 runs before the fix, so it is not known which cause it had, if any of these. The first fits the missed key, but should have ended within a minute.
The other two fit the length, but do not explain the missed key. If it comes again, log the relay's `carried`, `owed`, `spill` and `fetched` each second.

**Ruled out.** The folder's missed keys have no duplicates, and paging through them reaches the key. The relay could write: it stored 32 other missed messages as the wait began. That was one second after the last backlog,
which is when a catch-up's account of room starts afresh, and it does so only with no spill.

**No test shows it.** A model ran the act's shape in virtual time, on real stores: a boat with 8,000 messages, two relays of 300 KB, and a town. The relays were restarted, cut off and restored at random, and the town was then wiped.
On 161 seeds every node was current within 5 s of the last step. That has no pause, no kill without a sync and no starved CPU, so it does not clear the bug.
