# A copy of a running full node lacked its own messages

**Found by** the outside check. The manual had been changed to say "stop it first".

**Cause.** Thinning removes names that the copy has listed, and makes ones that it has not.

**Fix.** The latest own messages are also added to two files of fixed names. A start, and any loss, takes back what the log lacks.

**Test.** `TestCopyOfARunningFullNodeHasWhatItHadSaved`.

**What went wrong on the way.** Renaming the full file to an old name made a name that the copy had not listed.

**Cost.** An open and an unsynced write for each sync that has a send, and up to 1/64 of the limit. That share was [too small](own-copy-too-small.md).

**Test today.** `TestCopyOfARunningFullNodeHasAllThatItHadSaved`. The tests that are named above are gone.
