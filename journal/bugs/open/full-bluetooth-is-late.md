# Full Bluetooth is late

**Status.** Open: late

**For users.** On phones' Bluetooth, messages can be late when the radio is nearly full. Stay well under [what it carries](../../../docs/county/bluetooth.md#what-it-carries).

**Tests.** `TestKnownBugFullPhoneBluetoothBreaksReach`.

**Notes.** [Full Bluetooth between phones](../../design/shared-air.md) sometimes breaks reach. SOS alone nearly fill it, and are late in about 1 draw of 100. [`phone-surge`](../../design/slow-radios.md) breaks a promise on about one seed in 40, and `d15e774e` on one in 13. In the one that was traced, a single phone had over a minute of messages to catch up on, under the full load.
