# A jump of the clock is misjudged if no right clock was heard before it

**Found by** a model tester. Only others' live messages [tell a clock that was set from a pause](setting-desks-clock-ends-order.md). Without a right one, the node guesses.

| What happens | What the node makes of it | Test |
| --- | --- | --- |
| A virtual machine is paused, and has heard nobody live since its start (`lone_pause_is_not_counted`) | On Linux, that the clock was set. Orders and claims last longer by the pause, and waits are short by it. `3aad1d37` was right. | `TestKnownBugAPauseWithNoWitnessIsTakenForASetClock` |
| Such a node's right clock is set wrong, ahead or back to an earlier wrong time, and put right during a stop (`ahead_by_mistake`, `random_lone`) | That the wrong time was right. Waits are off by the mistake, and orders can last too long. `3aad1d37` was right. | The same guess |
| A slow clock is set, and all that it has heard were as slow, as after one power cut (`both_slow`) | That it was paused. Its orders end, and waits are too long, as in all releases. | `TestKnownBugASetClockWhoseWitnessesWereAsSlowIsTakenForAPause` |

**The first row is not fixed.** The other guess would end a lone slow desk's orders when its clock is set, which is worse. Others that are heard later agree with the new clock either way. The hardware clock is no witness, since whatever sets the time mostly sets that too. Neither was built.

**The second is fixed for a desk within one boot of Linux,** where [a start now sees the step](setting-desks-clock-ends-order.md) that undoes the mistake.

**The third is fixed once a witness is heard again, and is behind by the step.** No time was lost then, so the run's arrivals are moved after all. A message that waited out a real pause in a socket looks the same, so one that comes within 2 minutes of the step does not count. Nor does a sender that has since agreed with the new clock.
Tests: `TestAWitnessThatGoesOnByTheOldClockShowsThatThereWasNoPause`, which failed without it, and `TestAPauseStandsAgainstWhatWasHeldUpByItOrIsNewlySlow`, which failed without the 2 minutes.
It reads up to 50,000 messages after such a step. Two virtual machines that are paused together, of which only the desk is then set, now pass for that case, and keep orders too long.

**What is left** of it: witnesses that stay silent, or whose clocks are all set at once, or a restart before one is heard.
