# A town on Bluetooth refuses status

**Status.** Open: speed

**For users.** A town on phones' Bluetooth sometimes refuses a few status messages, and is rarely late.

**Tests.** `TestKnownBugTownOnPhoneBluetoothRefusesStatusOrIsLate`, which stops at the first refusal.

**Notes.** [`phone-town`](../../design/slow-radios.md#where-it-stands) refused up to 1.5% of status on 5 seeds of 10, and its worst p99 was 32 s. Those that were traced came from phones that had been cut off or late for 20 s or more. Their lot was still shut, and no purse is within reach there. Lend an origin a few status while the mesh is calm.
