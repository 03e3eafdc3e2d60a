# A drill that ran nothing passed, and brief cuts left no trace

**Found by** a model tester.

| how it showed | cause | fix |
| --- | --- | --- |
| A drill on several machines that ran nothing exited 0. | A machine that never comes is a crash of its phones, and crashed phones break no promise. | It fails if no phone ran, or if the scenario has sends and none was answered. |
| The record left out cuts of under 3 s. | They were dropped with the moments that machines take to connect. | A connection that breaks and returns while both machines run gets a note. It is not in `faults.csv`, where it would excuse late messages. |

**Tests.** `TestADrillThatRanNothingFails`, `TestABriefCutIsNotedAndExcusesNothing`.

**Cost.** None. A silence of under 3 s that breaks no connection is a delay, and shows only in the radio's lateness.
