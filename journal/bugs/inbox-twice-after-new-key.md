# The inbox command repeated itself after a new key

**Found by** a model tester. After a folder had taken a new key, a restore made the command print again the 30 messages from before.

**Cause.** The state file was named after the key, so an empty one was begun.

**Fix.** Status has `folder`, a hash of the log's salt. Empty marker files lead from each folder and each key to one state file. Naming it by the folder
alone would have lost the files of earlier releases, and the state of a key whose log was lost.

**Test.** `TestInboxRepeatsNothingAfterANewKey`. **Cost.** Copies of one folder share a state file, if one user reads several without `--state`.

A second model tester put an old key back into a wiped folder, and the key's file won. Now the folder's does (`TestAFolderKeepsItsLedgerWhenAnOldKeyIsPutBack`).
A key that changes before the command's first run has [its own entry](inbox-loses-earlier-record.md).
