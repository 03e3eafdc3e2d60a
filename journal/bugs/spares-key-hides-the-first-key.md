# A restore could make a node's oldest own messages count as others'

**Found by** a tester (a model), with `old_own_messages_disowned.py`: 20 of 20 own SOS went once the node was full. It came with [the fix for a silent spare's inbox](inbox-repeats-at-a-silent-spare.md).

**Cause.** The upgrade finds the own messages of version 1 by the folder's first key. The release 7fbccfa kept that only as `identity.shared`, and the restore wrote the spare's key as `identity.first`.

**Fix.** It does not, if the backup has a former key.

**Test.** `TestARestoreDoesNotHideTheFirstKeyOfTheBackupsNode`. **Cost.** For such a backup, `inbox` at a silent spare repeats, as for one with `identity.first`.
