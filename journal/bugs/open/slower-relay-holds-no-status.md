# A slower relay holds no status in a large mesh

**Status.** Open: late

**For users.** Among thousands of phones under heavy traffic, those behind a relay with a much slower radio can get status late, if that relay is their only way.

**Tests.** `TestKnownBugPhonesThatAreFarBehindHoldNoStatusAmongThousands`.

**Notes.** [Two of four worlds with mixed radios](../../design/steady-load.md#the-mixed-valleys-tail) broke reach, and none did at `d15e774e`. The cause is known for one of the two, and probably came with one admission.
