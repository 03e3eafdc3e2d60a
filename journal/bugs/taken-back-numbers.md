# A log that came back hid later messages

**Found by** the store's model, once a start could [overlook files](overlooked-files.md).

**Cause.** The start that missed the log used its numbers again. If the same messages came in the same order, the next start found the ledger in agreement with the log, and gave its segment a place that overlapped the next.

**Fix.** A segment is taken back only if it ends before the next begins.

**Test.** `TestOverlookedLogWhoseMessagesHaveTheirNumbersAgainIsNotTakenBack`.

**Cost.** None.

## It was also taken to hold what had gone

If its keys had been made without it, a start gave it a place and a length of zero. The segment's SOS then counted as held after their own file had gone. Such a log is now foreign (`TestLogThatWasAwayWhenItsKeysWereMadeIsNotTakenToHoldItsCalls`).
