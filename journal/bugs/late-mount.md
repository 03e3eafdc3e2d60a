# A disk that was mounted late lost its SOS

**Found by** a model tester. 8 to 27% of them were destroyed.

**Cause.** New files were made by path, so they went into the real folder, whose log the next start cut to fit.

**Fix.** The folder is held as an `os.Root`. Strays that an earlier release left are [set aside](restore-over-new-folder.md).

**Test.** `TestNodeKeepsToItsFolderWhenThePathLeadsElsewhere`.

**Cost.** What such a run saves is in the hidden folder, and the node does not say so.

## Its SOS were still missing after a restart

**Found by** a model tester (`late_mount_loses_saved_sos`). The open folder was never compared with its path.

**Fix.** Upkeep and each sync of own messages compare them. The node then logs an error, and copies its files of own messages into the node's folder at that path, before it confirms a send. The next start takes them in as foreign.

**Test.** `TestSOSThatAreSavedUnderALateMountAreFoundByTheNextStart`.

**Cost.** One `stat` for each such sync.

## A disk with no folder yet got no copies

**Found by** the model that made that fix.

**Fix.** If the path now passes onto another disk, and leads to nothing or to an empty folder, the node makes a folder there with its keys. It does not for a folder that was moved or wiped, or a disk that was unmounted, since nobody wants the key there.

**Test.** `TestSOSOutliveTheLateMountOfADiskWithNoFolder`.

**Cost.** Settings and others' messages stay in the hidden folder. Windows does not say which disk a folder is on.

## That run's calls could not be ended

If the disk had a folder, the run signed with the hidden folder's key, which the next start lacked.

**Fix.** It leaves that key there as `identity.shared.guest.*`. That is a former key which never counts as the folder's first.

**Test.** `TestCallsFromUnderALateMountCanBeEndedByTheNextStart`, which has the trigger of the known-bug test that it replaces.

**Cost.** An earlier release takes it for the folder's first key, if that has had no other.
