# A follower passed over an emptied file, and missed its restored calls

**Found by** a model tester (`follower_misses_restored_calls`). [Another bug](emptied-file-hides-calls.md) has its cause, its fix and its test.
