# Under a limit that it could not meet, a node threw away each new SOS

**Found by** a model tester. It held 0 of 600, said that it was current, and never fetched them once it had room. [The fix for a lowered limit](lowered-limit.md) brought it in.

**Cause.** A folder that is over its limit takes others' messages while it thins. If its own are over the limit that never ends, and thinning takes each new segment at once.

**Fix.** It refuses them, and so relays from memory and says `catching_up`, if its own messages are over the target, or once thinning has run out with the folder still over its limit.

**Test.** `TestFolderThatCannotMeetALoweredLimitRefusesNewMessages`. **Cost.** None.
