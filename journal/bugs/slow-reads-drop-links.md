# Many slow reads hold the node's lock, and its links drop (gone with its design)

**Found by** a tester, a model, as a lead. On real nodes whose uncached reads took 200 ms each, a boat lost five or more links in a minute while a newcomer caught up. The newcomer got 400 to 700 of 3,000 messages, and an own SOS took up to 5.8 s. At 100 ms it got all, with three or four drops. Nothing is lost.

**Cause.** A read that takes over a quarter of a second goes on in the background. Quicker ones are waited for, and only those that fail have a budget.

**Test.** `TestKnownBugManySlowReadsHoldACallUp`.

**An attempt that failed.** After half a second of slow reads in a round, the rest were left to the background. At 200 ms the newcomer then got all in the minute, and an SOS took under 2 s.
But links still dropped in all eight runs, and at 40 ms beside three readers of history they dropped five times or more, where they had not before. The machine was loaded, and each case was run once or twice. It was not kept.

**Test today.** `TestHungOrSlowReadsOfMessagesHoldNoCallUp`. The tests that are named above are gone.
