# Spam makes an SOS late

**Status.** Open: abuse

**For users.** Under long spam on a slow radio, an honest SOS is now and then late.

**Tests.** `TestKnownBugHonestSOSCanBeLateUnderALongFloodOfSpam`.

**Notes.** [An honest SOS is late under spam](../sos-under-spam.md) on a slow radio: in 1 draw of 280. An earlier build was late in 5 of 9 with spam of one byte.
