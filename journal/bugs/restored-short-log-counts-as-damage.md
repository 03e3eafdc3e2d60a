# "A file is damaged" after a full folder got a backup

A model tester gave it as a lead. The store's model showed it in seed 77004279, once it checked for that. The tester's own case was not run again.

**Cause.** One side had the beginning of a log that the other had given up, and a power cut had taken the `kept_since` that would have said so.

**Fix.** The start after a restore moves `kept_since` past such a log, which then counts as given up. To delete the log instead mended one seed, and not 78007137 or 78007420.

**A second cause,** in seeds 78014780 and 78016793 at `c8c94a2e`: no date can say so of a log that has only own messages, or wrong dates. The start now notes such a log in the head as cut, and an audit counts no damage at that place. Followers then get `restarted`.

**Test.** `TestRestoredBeginningOfAGivenUpLogOfOwnMessagesIsNoDamage`, for the second. The first has only the check in `TestLivesWithRealRestoresKeepEveryPromise`.

**A third,** in 78009930: the two sides had one log with two ends, and the longer had put a longer seal in place of the shorter's last. A hole in the last seal of a log that goes on is now no damage, if no message is lost. `TestRestoredLogThatWentOnInAnotherCopyIsNoDamage`. It was first guessed that a message lay across that seal, but only a sync with no records replaces one. A first try excused the last two seals, and hid real damage in `TestDamageAnywhereCostsOnlyWhatItHits`. Real damage to that one seal is not counted either.
