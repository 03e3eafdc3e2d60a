# A neighbour can mislead or drain a node

**Status.** Open: abuse

**For users.** A hostile neighbour can take most of a slow radio, drain a battery, or make `catching_up` wrong, and beacons can be forged. [Threats](../../../docs/engineer/threats.md#what-is-not) has the rest.

**Tests.** `TestKnownBugNeighbourCanMakeANodeSayThatItHasCaughtUp`. The rest have none.

**Notes.** A neighbour can make a node say that it has caught up, or take most of a slow radio by false need. Beacons can be forged or flooded, and hide up to 7% of single messages. A new address escapes a ban, a phone can relay a whole link, and strangers can drain batteries. [The full account](../../design/strangers.md).
