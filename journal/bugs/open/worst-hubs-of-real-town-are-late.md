# The worst hubs of a real town are late

**Status.** Open: late

**For users.** In `aachen`, a real town's mesh, messages are late behind the busiest hubs. Add a second way in.

**Tests.** `TestKnownBugAachensWorstHubsAreLate`.

**Notes.** [`aachen`](../hubs-in-series.md) breaks reach. Turns in order cannot keep it there.
