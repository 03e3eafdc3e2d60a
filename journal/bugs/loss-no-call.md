# In a quiet mesh, a phone with a companion did not call its hub for what damage had cost it

**Found by** a model tester, on real nodes, with [the recall that was not resumed](recall-not-resumed.md).

**Cause.** The phone still took itself to be level with the hub, since neither had a new message. Only a node with no link at all called because it was not current.

**Fix.** After a loss a node is level with nobody. Each phone of another piece that it had been level with is [due a turn](current-between-turns.md), so the node calls it, and is not current before that.

**Test.** `TestDependantWithACompanionCallsAgainWhenItsDiskHasLostMessages`.

**Cost.** One turn at each such phone after a loss.
