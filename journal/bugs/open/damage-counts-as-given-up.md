# Damage counts as given up

**Status.** Open: disk

**For users.** `given_up` can count damaged SOS too, if a full node has also lost its `keys.*`. Replace the disk.

**Tests.** `TestKnownBugDamageCountsAsGivenUpOnceItsLogAndItsKeysAreGone`.

**Notes.** [Notes, and one failed attempt](../given-up-without-doubt.md). Keep each segment's counts in a second file.
