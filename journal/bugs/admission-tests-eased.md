# Four tests of admission had been eased

**Found by** a model's audit of the history. Each old check was tried on today's code.

| check | result |
| --- | --- |
| `TestRunawaysShareWhatOthersLeave`, with the old rates, capacity and length | It passes, and runs beside the new. |
| `TestWhatIsLeftOfAnOverloadIsNotSavedAllAtOnce`, at a delay of 15 s | It passes, and runs beside 5 s. |
| `TestPhonesThatHaveGoneCountForAWhile`, with a share of 3/4 under turns | It passes, and is back. |
| `TestBurstThatHasEndedIsSavedAsFarAsItCanStillBeInTime`, at a delay of 20 s | It fails: 25 are saved at the end of the wait, where it wants 2,200. Not restored. |

The last wanted 4.5 MB to be saved at once while a neighbour told of a queue of 20 s. That figure is of one hop, and a message meets several, so among a few phones it counts twice (`scale.Phones.Delay`).
Two such hops are already past the 30 s, and a late message is a broken promise where a refusal is not. So the old check asked for the wrong thing.

**A second model's review.** That holds for 20 s, but does not account for the 7 s that the test has now. Counted twice, 10 s stands for the old 20, and the check fails there too.
At 7, 9, 10, 12 and 14 s the node saves 4,016, 2,432, 1,640, 56 and 25. The rig has no second hop, so it does not show that those would have been late.
The test now asks it at 9 s too, the longest at which it holds. No promise is broken, since status may be refused. But the test is weaker than it was, and the old check is kept as `TestKnownBugBurstThatHasEndedIsRefusedWhileANeighbourTellsOfALongDelay`.
