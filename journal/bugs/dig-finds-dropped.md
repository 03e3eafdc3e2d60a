# What a dig had found was dropped if a catch-up had no room just then

**Found by** a model that ran the tests as many separate processes. `TestForgetfulPhoneDigsUpAnOldCallAndItsOwn` failed in 15 of 41 runs on one processor, and in none of 24 on more. It was not shown on the program itself.

**How it showed.** A full phone that had been restored never got its own call back from a neighbour that had it, and said that it was current. Others' messages that only a [dig](fast-clock-hides-present.md#deeper-than-a-recall) finds could be lost to it in the same way.

**Cause.** A dig handed its finds to `owe`, which drops keys while the present catch-up has asked for all that fits. That suits keys which a search lists again. A dig lists each once.
A dig waits until nothing is being fetched, and so does the next round of a catch-up, so the two often began together.

**What hid it.** In the runs that passed and were traced, the call came by another way: a neighbour announces its shortlist to a phone that has asked for 1,024 SOS. In those that lost it, the phone had asked for 1,002.

**Fix.** A dig's finds are always awaited, and are asked for once there is room.

**Tests.** `TestFindsOfADigComeThoughACatchUpHasNoRoomJustThen`, in virtual time, and `TestForgetfulPhoneDigsUpItsOwnCallWhileItCatchesUp`, which is the old test's story.

The old test was also wrong. It wanted two old calls of another phone to be held at the end, though they may come before the rest of the backlog and then rightly make way for it: 3 of 24 traced runs.
Under the old name, the phone now meets the relay only after it has forgotten the whole backlog's time. So nothing but a dig can bring the three calls, and it must hold them all.

**Cost.** The phone says `catching_up` until those finds have come, or for two minutes.
