# The inbox command lost an earlier release's record to a new key

**Found by** a model tester, in [the fix for a new key](inbox-twice-after-new-key.md).

**How it showed.** The folder took a new key between the upgrade and the command's first run. The command began an empty record, and after a restore printed the earlier messages again.

**Cause.** An earlier release named the record after the key, and left nothing else that leads to it.

**Fix.** With no record for the folder or its key, the command shows the node the last receipt of each record that nothing leads to. A receipt that the node knows proves whose it is.
A restore makes the node forget receipts, so failing that the command goes by the folder's earlier keys, which status now lists.

**Not taken.** The keys of the node's own messages: a desk that only reads has none. The ids in a record: all nodes of a mesh have the same.

**Test.** `TestAnEarlierReleasesLedgerOutlivesAKeyThatChangesBeforeTheFirstRun`.

**Cost.** A field `earlier_identities` in status, and once for each new node a request for each such record.
If an old backup is restored and its key is removed before this release has ever opened it, nothing in the folder names the key or the receipt. That is a wipe to the command, and needs `--state`.
