# A disk that was mounted late lost its SOS

**Found by** a model tester. 8 to 27% of them were destroyed.

**Cause.** New files were made by path, so they went into the real folder, whose log the next start cut to fit.

**Fix.** The folder is held as an `os.Root`. Strays that an earlier release left are [set aside](restore-over-new-folder.md).

**Test.** `TestNodeKeepsToItsFolderWhenThePathLeadsElsewhere`.

**Cost.** What such a run saves is in the hidden folder, and the node does not say so.
