# A late mount wrote an earlier copy over saved SOS

**Found by** a model tester (`late_mount_overwrites_saved_sos`). A full node lost 27 of 602 for good. [The fix for late mounts](late-mount.md) had caused it.

**Cause.** The hidden folder was an earlier copy of the disk's. Its file of own messages had the same name as the disk's, was shorter, and replaced it.

**Fix.** A file is copied only if the disk's is missing or shorter.

**Test.** `TestEarlierCopyUnderALateMountCutsNoFileShort`, which failed without the fix.

**Cost.** Nothing is copied while the disk's folder cannot be listed. The node logs that.
