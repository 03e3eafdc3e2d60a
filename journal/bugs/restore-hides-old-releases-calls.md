# An earlier release lacks messages after its own backup is restored over its folder (open)

The tester of the fixes to restores, which was a model, found it with the script `restore_hides_old_releases_calls`. `8177236a` has it too. A node of `7fbccfa` lacked 20 of its 25 SOS, until it was upgraded.

**Cause.** The later log is renamed `stray.*`, which that release does not read.

**Fix.** None yet. The manual's way back is a restore into an empty folder. Left to try: keep a log that begins with all of the backup's.

**Test.** None.
