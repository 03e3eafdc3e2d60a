# On btrfs that was filled once, others' SOS came a minute late

**Found by** a tester, a model, with `btrfs_full_once_holds_others_sos.py`. It came with [the saving of SOS inside the reserve](busy-filler-on-xfs.md), and was in no release.

**Symptom.** After one SOS of its own on a full btrfs, a node took others' SOS after 62 s. `3aad1d37` took 1 s.

**Cause.** btrfs frees an extent only when all of it has gone, so a cut of the reserve frees nothing. The store took that for another program's doing, and for a minute gave nothing up.

**Fix.** On btrfs the SOS still goes to the reserve, but that minute does not begin. The script takes 1 to 2 s.

**Test.** `TestCutThatFreesNothingHoldsUpNoSOSOfOthers`.

**Cost.** On btrfs, a program that does go on filling the disk can cost others' history after 4 s, as at `3aad1d37`.
