# An inbox printed a message twice after it was read as `localhost`

**Found by** a model tester (`ledger_forks_on_spelling`): a follower outlasts a wipe, the inbox is read as `localhost`, and the first folder is put back.

**Cause.** A node that is read at another address [takes a copy of a shared ledger](two-nodes-share-a-ledger.md), and addresses were compared as text.

**Fix.** The usual names of this machine count as one.

**Test.** `TestAWipedNodeKeepsItsLedgerHoweverItsAddressIsWritten`.

**Cost.** Another port, a host's other name or another path to a socket still counts as another node. `--state` keeps one ledger across those.
