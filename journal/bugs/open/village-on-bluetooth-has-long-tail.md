# A village on Bluetooth has a long tail

**Status.** Open: speed

**For users.** A village on phones' Bluetooth sometimes takes over 8 s to spread a message.

**Tests.** `TestKnownBugVillageOnPhoneBluetoothHasALongTail`.

**Notes.** [`phone-village`](../../design/slow-breaks.md#the-tail-of-phone-village) misses its 8 s on about one seed in five. More links gained nothing. It is mostly dials that fail.
