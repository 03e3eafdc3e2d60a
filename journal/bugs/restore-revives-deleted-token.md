# A restore brought back a token that had been deleted

A tester, which was a model, found it with the script `restore_revives_deleted_token`. `8177236a` has it too. The operator stopped the desk, deleted its stolen token as the manual says, and restored. The stolen token sent verified orders again, and the command said nothing.

**Cause.** A restore looked for a later file, and a deleted one has no date.

**Fix.** A missing token counts as deleted at the date of its folder. It stays out, and the command names it. A restore that was cut short is told by the files that it has left.

**Test.** `TestARestoreDoesNotBringBackADeletedToken`, which failed without the fix. The script now passes.

**Cost.** A token that a disk has lost looks the same, so its sheets must be printed again.
