# A slow desk's order raises no alert

**Status.** Open: wrong

**For users.** An order from a desk with a slow clock shows as "may still be in force", with no alert, at a node that gets it late and is cut off from that desk. Set the desk's clock, or give `--until` a time of day.

**Tests.** `TestKnownBugASlowDesksOrderIsNotInForceAfterACatchUp`.

**Notes.** An order from a desk with a slow clock is not in force at a node that gets it late and is cut off from that desk. The node says that it may still stand, and sounds no alert. [Fixed where the desk is in reach](../slow-desk-order-arrives-expired.md), within 3 minutes. Only a relay could say more, and no node trusts its word.
