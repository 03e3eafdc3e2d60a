# A paused desk put the first caller last

**Found by** a model tester (`paused_desk_puts_first_caller_last`). Her call lay in its socket for 45 s, and was then given a wait of none.

**Cause.** A message is dated by its arrival unless it is late, and its age left out the pause.

**Fix.** For a second after a pause, that is added to the age by which the store marks a message as late. Forwarding is unchanged.

**Test.** `TestWhatLayInAPausedNodesRadioIsNotTakenForLive`, which failed before.

**What is left.** Any live message can be up to 30 s older than its arrival.
