# Status chokes a small crowd

**Status.** Open: late

**For users.** Where a crowd is under a sixteenth of the mesh, or under 32 nodes, status that is saved where the air is quiet can choke it, and come minutes late.

**Tests.** `TestKnownBugWordOfAFarCrowdHoldsNoStatusAmongTenThousand`, `TestKnownBugWordOfASmallCrowdHoldsNoStatusThoughTheNodeHasFeltADelay`.

**Notes.** [Fixed for larger crowds](../far-crowd.md). Among mixed radios over a hundredth of the phones take their air for shared, so a count cannot tell a smaller one. The second came with [one admission](../../design/one-admission.md): before it, a node believed any crowd once its own messages came late.
