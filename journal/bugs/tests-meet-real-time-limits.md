# Six tests could fail if their process was held up

**Found by** a model that listed the node's limits in real time, made some of them expire early, and ran the tests. None was seen to fail by itself: the tests that were new passed with random pauses of up to 2.5 s,
and those of the commands on two cores with 16 busy loops.

| test | the limit | shown by | fix |
| --- | --- | --- | --- |
| `TestDiskThatIsFullForAMomentCostsNoMessage`, `TestStartOnADiskThatIsNearlyFullForAMomentCostsNoMessage` | The store waits 4 s for room. | rounds of 5 s | Virtual time. |
| `TestDiskThatAnotherProgramFillsKeepsNoSOSOut` | A quota is tried again after a minute. | rounds of up to 23 s | Virtual time. |
| `TestReadersKeepTheirMomentWhileSavesSucceedFailAndMove` | A reader that stands still for 2 s is overtaken. | a limit of 1 ms | Virtual time. |
| `TestStatusTellsOfADamagedTrustList` | The node waits 0.25 s for the list. | reading | It waits for the answer. `TestAFaultOfTheListShowsAndGoesAtOnce` checks in virtual time that the first answer is right. |
| `TestHungReadOfTheIndexHoldsNoSOSUp` | The test's own 15 s for a command. | reading | A minute. The read hangs until the test frees it, so an SOS that waits for it fails as before. |

**Left over.** `time.Since` in `Store.Maintain` makes any test of a full disk in real time depend on the machine, though no other failed with long rounds. An act that waits 1 s for the index searches history,
and the tests of package `act` could not be run with that limit at zero.

**Cost.** None: the node is unchanged.
