# Gateways can be slow

**Status.** Open: late

**For users.** Gateways can take over ten minutes with a call: with small packets, a low duty, or many hops. [Their figures](../../../docs/engineer/gateway.md#figures) say where.

**Tests.** `TestKnownBugSmallPacketsLeaveCallsOfAFloodBehind`.

**Notes.** [Gateways](../../design/gateway.md) can take over ten minutes with a call: often with small packets or a low duty, and sometimes among many hidden senders. Hidden senders collide. With moving gateways on an idle channel it is rare, and `SHIFT=5` shows it in the test that every call crosses: only a sign of life at the frontier reveals the gap.
