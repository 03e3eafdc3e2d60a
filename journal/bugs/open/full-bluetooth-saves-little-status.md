# Full Bluetooth saves little status

**Status.** Open: speed

**For users.** An overloaded Bluetooth mesh saves less status than would fit.

**Tests.** `TestKnownBugFullBluetoothSavesLessStatusThanFits`.

**Notes.** [`bluetooth` saves a quarter of its status](../../design/plentiful-air.md#bluetooth-saves-less), where `1340687` saved two fifths. Letting it pull won that back, and broke reach in `surge`. Bound the slowest pull first.
