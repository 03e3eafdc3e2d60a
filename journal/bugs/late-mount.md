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

**Cost.** One `stat` for each such sync. That run still signs with the hidden folder's key. If the disk has no node's folder yet, nothing is copied.
