# A jump of the clock is misjudged if no right clock was heard before it

**Found by** a model tester. Only others' live messages [tell a clock that was set from a pause](setting-desks-clock-ends-order.md). Without a right one, the node guesses.

| What happens | What the node makes of it | Test |
| --- | --- | --- |
| A virtual machine is paused, and has heard nobody live since its start (`lone_pause_is_not_counted`) | On Linux, that the clock was set. Orders and claims last longer by the pause, and waits are short by it. `3aad1d37` was right. | `TestKnownBugAPauseWithNoWitnessIsTakenForASetClock` |
| Such a node's right clock is set wrong, ahead or back to an earlier wrong time, and put right during a stop (`ahead_by_mistake`, `random_lone`) | That the wrong time was right. Waits are off by the mistake, and orders can last too long. `3aad1d37` was right. | The same guess |
| A slow clock is set, and all that it has heard were as slow, as after one power cut (`both_slow`) | That it was paused. Its orders end, and waits are too long, as in all releases. | `TestKnownBugASetClockWhoseWitnessesWereAsSlowIsTakenForAPause` |

**Not fixed, and no fix was tried.** The other guess in the first two rows would end a lone slow desk's orders when its clock is set, which is worse. To drop a shift at a start that is dated before it would do that to a machine that starts slow each time.

**What is left to try.** In the third row, a witness that is heard again, and is now behind by the step, shows that there was no pause.
