# A full hub's dependant stopped calling while it knew that it lacked thousands

**Found by** a model tester, on real nodes. A hub of 3 MB had 16 dependants, and one brought 15,100 messages. After about 45 s the turns stopped. Up to four dependants had no link, said `catching_up`, lacked up to 3,203, and made no dial. `e3c66b8` has it too.

**Cause.** A dependant notes the keys as missed, so it is level with the hub. The hub forgets a link's errands when its turn ends, and [calls a round](full-hub-strands.md) only while some are running. So neither had a reason to call.

**Fix.** A node that lacks missed messages when a link ends calls again, for a minute after an errand last brought it one.

**What failed.** To call for as long as any are lacking, or for a minute after learning of them. With 24 dependants that knew of messages which nobody had, a live SOS then took 30.2 s (`TestVainErrandsDoNotSlowAFullHubsTurns`).
A simulated hub of 12 dependants did not show the bug on three seeds. Nor did the tester's script in my one run of `5668655`, so that it passes now proves little.

**Test.** `TestDependantCallsForAWhileForMessagesThatItKnowsOfAndLacks`.

**Cost.** About five more turns for each dependant whose source leaves halfway.

**Left over.** If no errand has brought it anything for a minute, it waits for news, a round or its call of every ten minutes.

**Test today.** `TestDeskAtAFullHubWithOneLinkKnowsThatItIsBehind`, only in part: it checks only that the desk does not say that it is current. The tests that are named above are gone.
