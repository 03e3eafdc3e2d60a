# A backup that was unpacked over a new folder was cut to pieces

**Found by** a model tester. 300 of 300 own SOS were destroyed, with `damaged` 0.

**Cause.** A start believed each file by its name, and cut, zeroed or removed its neighbours to fit.

**Fix.** `placing.go` reads each file first, and only renames. Any record shows its salt, so no format had to change, and the folders of earlier releases are covered.
What is foreign, or of another course of the same log, becomes a stray. `aside.go` takes its own messages back, and sets it aside whole. The memory's runs have no salt, so they go
with any stray, and the receipts are forgotten. Each destructive step now has a proof:

| step | proof |
| --- | --- |
| cutting a segment at the next | no record lies past the cut, or the next has the same bytes |
| removing a replaced segment at a start | every message in it is held, or is another phone's and remembered |
| zeroing after the last record | the file has records of this log, and none is in what is zeroed |
| removing a draft | nothing was answered on the strength of it |

**Test.** `TestBackupUnpackedOverAnyFolderIsWhole`, and the seeded `TestNoMixtureOfFilesLosesASavedMessage`.

**What went wrong on the way.** A file that could not be read was first left in place, and a later start, which could read it, zeroed it: the seeded test found that. Refusing to start then let one bad sector
in a small file stop a node, as a model tester showed. It now stays only where nothing is written (`TestUnreadableFileOfAClosedSegmentStopsNoStart`).

**Cost.** One more open and read of each segment at a start. Files that are set aside take room until the operator removes them.

**Test today.** `TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved`. The tests that are named above are gone.
