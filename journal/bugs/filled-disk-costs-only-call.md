# A disk that is filled once costs a small folder its only call

**Found by** a tester, a model, with `full_disk_gives_up_call.py`. `3aad1d37` has it too, and `8177236a` does not.

**Symptom.** Another program fills a desk's disk, and stops. By its second SOS the desk has given up its one open call, with 1 MB of its reserve left.

**Cause.** The limit falls to what the disk allows, and the store keeps a margin of a tenth under that. The reserve was nearly all of the folder, so giving up every message could not make that margin, and the store did so all the same.

**Fix.** While half of the reserve is left, and the messages take under a quarter of what it does, none goes for that margin. They still go when a write needs their room. No second tester has tried this.

**Test.** `TestDiskThatIsFilledOnceCostsASmallFolderNoCall`, which was the known bug's. The script passes. **Cost.** Other programs get up to 256 KiB less back.
