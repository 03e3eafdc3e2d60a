# A restore lost the message that followed a shorter seal

**Found by** the store's model, in seed 9003104.

**Cause.** One copy of a folder closed a log at its last seal. The other replaced that seal with a shorter one, and wrote on. What the longer log had beyond the segment's end was read from that end, which lay inside its first message.

**Fix.** It is read from a seal's length earlier.

**Test.** `TestLongerLogKeepsTheMessageThatFollowedAShorterSeal`.
