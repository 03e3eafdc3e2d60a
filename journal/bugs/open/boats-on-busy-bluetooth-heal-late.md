# Boats on busy Bluetooth heal late

**Status.** Open: late

**For users.** On a busy Bluetooth mesh, messages can be late behind boats that return or drift off.

**Tests.** `TestKnownBugBluetoothBoatsHealLate`.

**Notes.** With a sixth more messages, `bluetooth-boats` [heals late](../late-worlds.md).
