# Root's node started only once on a disk with one owner

**Found by** a model tester (`root_on_fixed_owner_disk`).

**Cause.** [The check of a folder's owner](root-locks-service-out.md) looked for a file of root's. exFAT and many shares give every file to one user, and there `chown` does nothing.

**Fix.** Before it refuses, the node makes an empty file, and starts if that is not root's either.

**Test.** None in the repository, since it takes such a mount. The script, on bindfs, failed without the fix and passes with it.
