# A restored node said that it had all history

**Found by** a model tester. A full node's backup was unpacked over its own folder. `status` gave no `kept_since`, and the inbox reported 3,226 losses to an application that had every message.

**Cause.** A run of the memory does not show whose it is, so all were set aside with any stray, the backup's too.

**Fix.** `recall.go` keeps the narrowest row of runs up to the last that the placed segments need. Along one course that has nothing from later, since runs are only merged. Where another log or course is known to be
in the folder, there must be just one such row. Keys that the log holds after all are then written out of the runs, and a memory that still has more than the log has given up is set aside.
`kept_since` also goes by the segments' own counts, so it outlasts any loss of the memory.

**What went wrong on the way.** Random restores found two forks that no file showed. In one the row had runs of both courses, with keys in common, and such a memory is now set aside. In the other a shared segment
was the other course's, and called for its runs, so the row now ends where the backup's `senders` does. Comparing the keys of rival runs changed nothing, and was dropped.

**Test.** `TestRestoredMemoryHasNoKeyTwice`, `TestRestoredMemoryEndsWithTheBackupsLastRound`, `TestRestoredBackupRemembersWhatItHadGivenUp`, `TestRestoredBackupRemembersNothingThatItNeverHad`, `TestNodeThatHasLostItsMemorySaysHowFarBackItHasAll`.

**Cost.** The first start after such a restore may rewrite the memory, and replay the log twice. It reads every key of the memory.

## A resume after the memory is lost

Over another log or course that has thinned as often, or after damage to a run, the memory is lost. A resume then counted as missed all that the node had given up, though the application had it.

**Cause.** Only an id that the memory has was taken off the count.

**Fix.** `missed.go`. If the application lists every message that is left of history, from the start up to some place that had been handed over, that stretch went to this very application.
So it has what was given up there, or was told. That many come off the count, but no more than the ids that the memory lacks, nor than the listed ids that nothing else explains. It also covers ids that a full memory has forgotten.

**What went wrong on the way.** On a real node the first version still counted 1,068 of 1,989. Before the application came, the node had fetched the forgotten messages and given them up again, so each counted twice and was remembered once.
The store now notes, as it shuts the inbox, how many lost ids are from before the mark. A restart before the resume can lower that number.

**Not taken.** The log's salt and course in each run: a change of format, and no help after damage. To take every unknown id off the count: after a restore most of those are later messages, and real losses would go untold.

**Tests.** `TestResumeAfterTheMemoryIsLostCountsOnlyWhatTheApplicationLacks`, and `TestResumeAfterTheMemoryIsLostCountsAllThatTheApplicationLacks` against too low a count.

**Cost.** Such a resume reads the handed part of history once more, in steps.

**Left.** The count is still too high past the first message that the application does not list, as when it has not read a skipped batch (`TestKnownBugApplicationThatLacksAnEarlyMessageIsToldOfTooManyOnceTheMemoryIsLost`). Without the ids nothing tells whose those were.

**Test today.** `TestFullFolderThatGetsItsOwnBackupKnowsWhatItHadGivenUp`. The tests that are named above are gone.
