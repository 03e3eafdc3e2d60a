# After a burst and a restart, an older update stood

**Found by** a model tester. A script sent 20 updates with no `seq`, its node restarted, and every node kept the older position over the next one.

**Cause.** A burst is dated ahead of the clock, and only memory knew how far.

**Fix.** A start notes the node's own words of the last ten minutes, from their second copies.

**Wrong guess.** Reading only what is dated ahead. A word with a `seq` is dated now, and its `seq` may be ahead.

**Tests.** `TestWordsKeepTheirOrderAcrossARestart`, `TestWordWithASeqAheadIsRememberedAcrossARestart`. **Cost.** A start reads `own0` and `own1` a second time.
