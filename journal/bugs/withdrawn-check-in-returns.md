# A full shelter showed a withdrawn check-in again

**Found by** a model tester (`withdrawn_check_in_returns`). [Another bug](upgrade-reopens-closed-calls.md) has its cause, its fix and its test.
