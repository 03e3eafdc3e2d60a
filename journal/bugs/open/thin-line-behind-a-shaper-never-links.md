# A thin line behind a shaper never links

**Status.** Open: late

**For users.** Two nodes do not link over a line of under about 5 kbit/s whose router passes the first packets at full speed. If they do, they can later take it for a wider one, so status is late or refused.

**Tests.** `TestKnownBugThinLineBehindAShaperNeverLinks`.

**Notes.** The connection is made at once, so the dial does not take the path for a thin one. TCP repeats the probe every second, which is more than the line carries.
In all three runs of [the outside check](../../design/county-check.md) such a line of 4 kbit/s did link, and was later measured at up to 26 and called slow. The test does not cover that.
To call any path thin that answers no probe would also slow the next link to a node that was only paused. See [the trials](../../design/paths.md#a-line-that-comes-up-to-a-backlog).
