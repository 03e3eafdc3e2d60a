# A message that was recalled and then lost did not come again

**Found by** a model tester, as a lead.

**How it showed.** A forgetful node fetched a slow clock's message, and a failed sync dropped it. The node then said that it was current without it. Damage does the same.

**Cause.** No search covers a forgotten span, and the node's place in each neighbour's arrivals had moved past the message.

**Fix.** After the store has dropped messages, every recall begins again. The count of losses would not do for that, since it also changes whenever a full store finds room.

That was too late if the neighbour stayed away until the node had given up a later message of the same sender. So a message in a forgotten span also stays in memory until a sync has covered it, and is written again if that fails.
It is let go at exactly that sync. One that was kept longer could be handed over, given up, and written again.

**Tests.** `TestForgetfulNodeFetchesAgainWhatItHadRecalledAndHasLost` and `TestForgetfulNodeKeepsWhatAFailedSyncDropsFromItsForgottenSpan`. Neither was run on real processes.
The second first passed without its fix, since another neighbour had got the message.

**Cost.** One first recall on each link of a forgetful node, after damage or a spell of failed syncs. Up to 4,096 messages in memory while syncs hang.

**No fix** after damage or a power cut, if the node gives up a later message of that sender before any holder is back. Its folder is then the same as if the message had been handed over and given up, and to fetch it could hand it over twice.
To tell those apart it would have to remember every id for ever, on a finite disk.
