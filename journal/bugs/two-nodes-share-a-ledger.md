# Two nodes that one follower saw share a ledger

**Found by** a model tester (`second_node_shares_ledger`): `inbox` could no longer read both at once, and said that another was reading. No release had this.

**Cause.** `inbox --follow` [keeps its ledger](follower-changes-ledger.md) for a new node at its address, and cannot tell a wiped node from another one.

**Still open.** No fix was tried. To undo that change would print calls twice after a wipe, which is worse.

**Test.** `TestKnownBugTwoNodesThatAFollowerSawShareALedger`.

**Cost.** One of the two needs `--state`.
