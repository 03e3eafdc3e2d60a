# A full node's own closed calls opened again after a restore

**Found by** a model tester (`restore_reopens_closed_calls`). [Another bug](upgrade-reopens-closed-calls.md) has its cause, its fix and its test.
