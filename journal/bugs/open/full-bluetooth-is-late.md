# Full Bluetooth is late

**Status.** Open: late

**For users.** On phones' Bluetooth, messages can be late when the radio is nearly full. Stay well under [what it carries](../../../docs/county/bluetooth.md#what-it-carries).

**Tests.** `TestKnownBugFullPhoneBluetoothBreaksReach`.

**Notes.** [Full Bluetooth between phones](../../design/shared-air.md) sometimes breaks reach. SOS alone nearly fill it, and are late in about 1 draw of 100. **[With one admission](../../design/one-admission.md#where-it-stands) `phone-surge`'s status was late on 3 seeds of 20,** and on none before.
