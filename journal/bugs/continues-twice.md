# A repeated `continues` made a second open call

**Found by** a model tester, with `continues_twice_after_restore` and `continues_twice_at_busy_gateway`.

**Cause and fix.** Successors were looked for among a phone's last 200 calls that had not come over a link. The index now files them under the call that they continue.

**Test.** `TestARestoredNodeUpdatesTheCallThatContinuesAnother`.
