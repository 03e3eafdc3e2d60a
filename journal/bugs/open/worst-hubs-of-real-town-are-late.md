# The worst hubs of a real town are late

**Status.** Open: late

**For users.** In a simulation of Aachen's rooftop mesh, messages are late behind the busiest hubs. Add a second way in.

**Tests.** `TestKnownBugAachensWorstHubsAreLate`.

**Notes.** [`aachen`](../hubs-in-series.md) breaks reach. Turns in order cannot keep it there.
