# Overloaded hubs are late

**Status.** Open: late

**For users.** In an overloaded mesh that hangs on hubs, messages can be over a minute late, SOS too. All arrive.

**Tests.** `TestKnownBugOverloadedHubsHoldStatusUp`, `TestKnownBugOverloadedHubsMissTheDeadlineOfNeverLost`.

**Notes.** In overloaded world 9300013, of hubs, messages are late, SOS among them. Some take over a minute. All arrive. Not traced. **It has got worse since `a5c5da7a`:** of 12 draws, 11 break reach, up to 2,017 times, and 2 the deadline of `never_lost`. Then 5 did, up to 382 times, and none.
