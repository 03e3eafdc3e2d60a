# A disk that is filled once costs a small folder its only call (open)

**Found by** a tester, a model, with `full_disk_gives_up_call.py`. `3aad1d37` has it too, and `8177236a` does not.

**Symptom.** Another program fills a desk's disk, and stops. By its second SOS the desk has given up its one open call, with 1 MB of its reserve left.

**Cause.** Not traced. The limit falls to what the disk allows, and the call is likely all that can go.

**Test.** `TestKnownBugDiskThatIsFilledOnceCostsASmallFolderItsOnlyCall`. No fix was tried.
