# Her end stopped one call back in a chain of `continues`

**Found by** a model tester, with `her_end_stops_one_call_back.py`. After two restores she had three calls, and her cancel left the first open.

**Cause and fix.** [Her end](lost-call-continued-makes-two.md) followed `continues` once. It now follows each link that is tied, and goes to the oldest call first, so that a retry does what is left.

**Test.** `TestHerEndGoesAllTheWayBackThroughTheCallsThatItContinues`. **Cost.** One message for each call.
