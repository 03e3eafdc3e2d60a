# A message that was recalled and then lost did not come again until a restart

**Found by** a model tester, as a lead.

**How it showed.** A forgetful node fetched a slow clock's message, and a failed sync dropped it. The node then said that it was current without it. Damage does the same.

**Cause.** No search covers a forgotten span, and the node's place in each neighbour's arrivals had moved past the message.

**Fix.** After the store has dropped messages, every recall begins again. The count of losses would not do for that, since it also changes whenever a full store finds room.

**Test.** `TestForgetfulNodeFetchesAgainWhatItHadRecalledAndHasLost`. It was not run on real processes.

**Cost.** One first recall on each link of a forgetful node, after damage or a spell of failed syncs.

**Left.** A message that a recall no longer reaches, or that is no later than one which the node has given up of its sender, stays lost to this node (`TestKnownBugForgetfulNodeDoesNotFetchAgainWhatItLostBeforeALaterMessage`).
With its key lost, the folder is the same as if it had been handed over and given up, so to fetch it could hand it over twice. After a failed sync, but not after damage, the node could keep the keys in memory. That was not tried.
