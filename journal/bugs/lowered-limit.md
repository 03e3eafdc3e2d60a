# A node that was meeting a lowered limit showed nothing from the mesh

**Found by** a model tester. From 130 MB to 1 MB, a new SOS was not in history after 60 s.

**Cause.** Only own sends and marks went by the lenient limit meanwhile.

**Fix.** Others' messages do too. The SOS showed in 3 s.

**Test.** `TestFolderThatIsMeetingALoweredLimitTakesNewMessages`.

**Cost.** A catch-up can put off the end of the thinning.
