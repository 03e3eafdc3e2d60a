# Firewalled laptops wait for a link

**Status.** Open: late

**For users.** Laptops behind firewalls can wait minutes for a link. [Open the ports](../../../docs/county/lan.md).

**Tests.** `TestKnownBugLaptopsThatHearNoBeaconsWaitLongForTurns`.

**Notes.** [Laptops that no UDP reaches](../deaf-laptops-wait-for-turns.md) can wait over a minute for their first turn at a full node. Fixed for later turns, and where only port 4746 is shut. Before its first link, such a laptop is like one that is alone.
