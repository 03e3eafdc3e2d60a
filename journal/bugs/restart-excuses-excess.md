# A restart let a folder pass a limit that had never changed

**Found by** the outside check, in 1 of 48 runs of act `forgetful`: 303,244 bytes under a limit of 300,000.

**Cause.** Sends may use the room that thinning works in. A start that found that room used took it for a lowered limit, under which SOS are taken without bound while the folder thins.

**Fix.** A start excuses only a folder that is over its limit, or one so full of its own messages that thinning could not make room for marks.

**Test.** `TestFolderThatStartsWithinItsLimitStaysWithinIt`. **Cost.** After such a start, sends wait for thinning, as they did before it.

**Test today.** `TestPowerCutAtEveryStepOfGivingUpSpace`. The tests that are named above are gone.
