# Keys and tokens stayed readable by others after a restore

**Found by** a model tester, with a folder restored from a medium without modes.

**Cause.** A file was made private when it was opened, and a node runs without opening some: old keys, files set aside, tokens, certificates and the trusted keys.

**Fix.** `Open` mends those too. It goes by name, since a folder may hold files of its owner's.

**Test.** `TestRestoredFolderIsPrivateAgain`.

**Cost.** None.
