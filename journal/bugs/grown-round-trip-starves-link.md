# A link whose round trip grew by less than 0.6 s was starved for good

**Found by** a tester, a model, on two real nodes. Their round trip went from 20 to 600 ms, as when an uplink fails over to a satellite. At 40 messages a second, 273 of 1,000 SOS and 977 of 1,000 statuses were late. Somebody's upload did the same. A path that was long from the start, or grew longer still, was fine. `a28b1ab` has it too.

**Cause.** The window fell to two messages, and the delay was then excused, a half of the rest at a time. That brings the target up to the round trip from below, so the window never grew. [The earlier fix](upload-starves-link.md) acted only once the most had been excused, and its test had only a delay of 1 s.

**Fix.** Any delay that a small window has not cured in 3 s becomes the base, if the radios' own queues cannot explain it. Small is under four messages, since jitter lifts the window off its least.

**Test.** `TestAnotherProgramsQueueDoesNotStarveALink` now tries 0.2 to 1 s. Up to 0.6 s, 309 to 1,333 messages waited without the fix. On real nodes, nine runs with other delays, jitter and an upload had none late.

**Cost.** On a weak path between fast radios, where two messages take over 0.1 s, the queue may be half as long again.

## Still open

With 150 messages a second beside an upload that fills 500 ms of buffer at 10 Mbit/s, status was late in 4 of 4 runs before, and in 1 of 5 after. In that one most status was refused too, and no SOS was late.
The likely cause, which was not confirmed, is that the node had timed its radio behind that queue. It then takes the delay for one that its own slow radio explains. `TestKnownBugRadioThatIsTakenForSlowStaysStarvedBehindAQueue` shows that much.

A trace of [a path that grew to 2 s](idle-path-grows-long.md) showed that cause, and that case is fixed.
A train is timed against the link's base round trip, so whatever the path has gained counts as airtime. A probe already goes just before each train, and its round trip could be the base instead. That was not tried, and would change every simulated radio's gauge.
