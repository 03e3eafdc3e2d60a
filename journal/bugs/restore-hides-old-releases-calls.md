# An earlier release lacked messages after its own backup was restored over its folder

The tester of the fixes to restores, which was a model, found it with the script `restore_hides_old_releases_calls`. `8177236a` has it too. A node of `7fbccfa` lacked 20 of its 25 SOS, until it was upgraded.

**Cause.** The later log was renamed `stray.*`, which that release does not read.

**Fix.** A file that begins with all of the backup's stays, as in today's format. My first try compared whole files, and passed its test but not the script: that release writes zeros ahead of its records.

**Test.** `TestAnEarlierReleasesLogStaysIfItGoesOnFromTheBackups`, which failed without the fix. The script now passes.

**What is forced.** That release reads one log. Where the two have parted, only an upgrade can show both.
