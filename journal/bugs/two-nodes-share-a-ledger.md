# Two nodes that one follower saw share a ledger

**Found by** a model tester (`second_node_shares_ledger`): `inbox` could no longer read both at once, and said that another was reading. No release had this.

**Cause.** `inbox --follow` [keeps its ledger](follower-changes-ledger.md) for a new node at its address, and cannot tell a wiped node from another one.

**Fix.** The shared ledger remembers that address. A node that is read at any other is one of its own, and takes a copy. A lock for each node keeps it to one reader meanwhile.

**Not taken.** A copy at once: a backup that replaces the wiped node would lead to the older ledger, and print calls twice.

**Test.** `TestTwoNodesThatAFollowerSawCanBeReadAtOnce`.

**Cost.** What was printed before the copy counts as printed for both.
