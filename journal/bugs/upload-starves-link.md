# Someone else's upload starved a link

**Found by** a model tester. Behind a 1 s buffer, 1,350 of 1,500 messages were late at 2% of the port.

**Cause.** The window aimed at the least round trip of the link's life and at most 0.6 s more, so it stayed at two messages.

**Fix.** A delay that 3 s at the least window has not cured becomes the base, until a quicker round trip is seen. None was late. The first version did this on any radio, and made an overloaded mesh of 58 kbit/s later. So the delay must now be more than the radios' own queues could explain.

**Test.** `TestAnotherProgramsQueueDoesNotStarveALink`: 1,558 waited without the fix.

**Cost.** On a path between fast radios so slow that two messages take over 0.6 s, the queue may be half as long again.
