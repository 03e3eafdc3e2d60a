# One failed write in a restore kept others' later messages out of history

**Found by** a tester, a model, who failed each call of a start in turn. In one case of 825 the node held 2,189 of 2,529 messages, though it had room for all.

**Cause.** `takeBackOthers` took any refused write for a lack of room, and set the rest of the files aside for good.

**Fix.** After any other failure they are left for the next start, as they are after a failed sync.

**Test.** `TestOneFailedWriteSetsNoOthersMessagesAsideForGood` fails each step in turn. Before, it had 121 messages of 474.

**Cost.** That next start asks the application again what it has.

**Test today.** `TestFaultAtEveryStepOfTheStartAfterARestore`. The tests that are named above are gone.
