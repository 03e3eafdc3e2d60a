# A held SOS ranks as newest

**Status.** Open: wrong

**For users.** `/v1/latest` ranks as newest an SOS that a paused relay had held.

**Tests.** `TestKnownBugLatestRanksAnSOSThatARelayHeldByItsArrival`.

**Notes.** [It looks like one from a slow clock](../latest-ranks-held-sos.md).
