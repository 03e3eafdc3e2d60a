# Files that were spared for a snapshot kept an SOS out

**Found by** the store's model, in seed 50010774 just before 4a331e1f.

**Cause.** The folder was at its `--max-bytes` on a full disk, and a snapshot shared all its files. They were spared, since deleting them frees nothing on the disk. But it was the given limit that refused the SOS, and any deletion helps with that. The refusal also outlasted the snapshot, until the next look at the disk.

**Fix.** An SOS that the given limit keeps out ends the sparing, until the limit is next reviewed.

**Test.** `TestFilesThatWereSparedForASnapshotMakeWayForAnSOSAtTheGivenLimit`.

**Cost.** Such a folder shrinks to its target, and so gives up others' oldest messages, though the disk may still be too full for the SOS.
