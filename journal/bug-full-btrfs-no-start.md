# On a full btrfs disk, a node with anything to note does not start (open)

**Found by** a model tester, on a real file system: after a damaged record, a backup unpacked over the folder, or an upgrade from format 1. With none of those it starts and relays.

**Cause.** `recoverLog` and `writeHeaders` take a write in place to need no room, and end the start if its sync fails. A running node outlasts that.

**Not attempted.**

**Test.** `TestNodeWithADamagedRecordStartsThoughItCannotNoteThat` is expected to fail. The fake disk fails every sync there, which is more than btrfs does.
