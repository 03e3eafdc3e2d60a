# A restore over a thinning folder was taken for its crash

**Found by** a model tester. A backup lacked 10 of 2,193 messages, once it was unpacked over a folder of `7fbccfa`.

**Cause.** The last two rounds of a killed node, or of an earlier release, count as unfinished, so what they replace goes. That held even when other files showed a restore.

**Fix.** With strays in the folder, the fuller file always wins. So it does if `senders` is older than the thinned segment, since a round makes that durable
before it names anything. Every folder now has a `senders` from its first start.

**Test.** `TestBackupUnpackedOverAFolderThatWasThinningIsWhole`, `TestBackupFromBeforeTheFirstThinningIsWholeOverIt`. **Cost.** One more sync in a round that gives nothing up.

**Left.** A backup with no `senders`, which is one of `7fbccfa` or one of `e3c66b8` that had never thinned (`TestEarlierReleasesBackupOverAFolderThatWasThinningIsWhole`).
If the folder has not even begun a new segment since, the files are just those that a crash leaves, and others' messages of its last two rounds count as given up.
Taking the fuller file after every crash would undo a thinning that a resume has relied on, and so hand messages over twice. Taking them back at the end of history would show them twice after a plain kill.

[An attempt to tell by the files' times](times-pick-wrong-course.md) lost more than it saved, and was undone.

**Test today.** `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved`, only in part: no folder in it was stopped while it gave up space. The tests that are named above are gone.
