# A return on Bluetooth heals slowly

**Status.** Open: speed

**For users.** On phones' Bluetooth, boats that have been away often take over 45 s to catch up.

**Tests.** `TestKnownBugReturnOnPhoneBluetoothHealsSlowly`.

**Notes.** [`phone-return`](../../design/return.md#both-limits-at-once) heals in over 45 s on about two seeds in five. Relays are full. Smaller messages, or a second tree.
