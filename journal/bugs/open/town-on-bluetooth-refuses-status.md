# A town on Bluetooth refuses status

**Status.** Open: speed

**For users.** A town on phones' Bluetooth sometimes refuses a few status messages, and is rarely late.

**Tests.** `TestKnownBugTownOnPhoneBluetoothRefusesStatusOrIsLate`, which stops at the first refusal.

**Notes.** [`phone-town`](../../design/thin-places.md#what-is-left) refuses a few status on about one seed in three. It rarely misses 20 s: on none of the preset's seeds 2 to 18, but one other draw took 37 s and broke reach, with a late build of one admission. Lend an origin a few status while the mesh is calm.
