# Setting a slow desk's clock ended its order

**Found by** a model tester (`setting_desks_clock_expires_its_order`). A desk that was a day behind gave an order for 6 hours, and its clock was then set. The order had expired at the desk, and at a station that had been away. A linked shelter kept it.

**Cause.** The desk did not notice that its clock had stepped, and other nodes keep only a desk's latest lag.

**Fix.** The node compares its clock with its stopwatch before it stamps anything, and each second. So a step of 2 minutes or more has an exact place in history. The index moves the arrivals before it by as much, keeps that in `clock/` under a bookmark, and is built again. The desk's old order is then one from a slow clock, which the rules already allowed for.

A paused virtual machine looks like a step too, and so does sleep off Linux. There time has passed, and to move arrivals would bring old orders and claims back. So others' messages say how far back the clock was wrong:

| Before the step | What is moved |
| --- | --- |
| Some were dated as the clock is now | All since the start, and earlier runs that have such messages too. If a sender agreed with the old clock before the first of them, and not since, only what followed that first. |
| Some agreed with the old clock, and none with the new | Nothing. |
| None was heard | All since the start, for a step forward on Linux. A lone desk in a paused virtual machine so keeps its orders too long, which is the safe side. |

A step that undoes the one before it needs no witness. One back that nothing bears out counts only until the next step or start, since the clock may return while the node is stopped.

The desk then tells other nodes, in a note that names the order and the lag. An update would have alerted every phone, and overruled a cut-off desk's withdrawal. Earlier releases ignore the note.

**Tests.** `TestSettingASlowDesksClockKeepsItsOrderForAsLongAsItWasGiven`, `TestANodeSeesItsClockStepAtTheExactPlaceInHistory`, and index/steps_test.go. `TestTimeInWhichAMachineWasPausedStillCounts` and `TestAShiftMovesNoOtherHistory` guard the other side.

**Cost.** The index is built again at each step, and followers are given every open call again. One SOS for each order. History still shows arrivals as they were stamped. A restore or damage that starts followers over also voids the bookmarks in `clock/`, and the node then reads arrivals as stamped.

**A node that is stopped** sees no step. So at a start it looks at the last run in which it heard others live. If most were ahead by the same span, and one of them is now heard to agree, its own clock has been set by that span, provided that it has moved on by as much between the runs. That is a guess in one case: the others were all fast, and were set during a still longer stop. Tests: `TestWaitsOutlastASlowClockThatIsSetWhileTheNodeIsStopped`, and `TestAFastClockThatIsSetWhileTheDeskIsStoppedMovesNothing` for the other side. It costs each start a read of 1,000 messages.

**Within one boot of Linux** it needs no sender. The clock less the uptime is when the machine seems to have booted, and only a step moves that. A desk keeps it in `clock/boot.json`, with the boot's id, and writes that once in each boot and after each step. A start that finds it moved judges that as any other step, for all runs since the note.
The note names the latest shift, so a step that a run of an earlier release has allowed for does not count twice. Tests: `TestWaitsOutlastALoneDesksClockThatIsSetBetweenRunsOfOneBoot` and `TestADeskFindsAtItsStartThatItsMachineSeemsToHaveBootedLater`, which failed without it, and `TestAStopStillCountsAcrossABootOrAPause` for the other side. No real machine's clock was set.
The cost is that [a pause with no witness](step-with-no-good-witness.md) is now misjudged during a stop too. And if a run sees a step, and can write neither file, the next start also moves what came after that step, unless others bear witness.

**Still open.** After a boot or off Linux, and with no such sender, its history is that of a desk that was off for a day: `TestKnownBugSettingAStoppedDesksClockEndsItsOrder`.
