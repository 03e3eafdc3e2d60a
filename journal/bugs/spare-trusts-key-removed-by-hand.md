# A restore at a spare trusts a key that was added and removed by hand

Open. A tester (a model) showed it with `hand_removed_key_returns_at_spare.py`. `e3fcdc62` keeps the key out; `8177236a` does not.

At another folder than the backup's, a key counts as removed only if `trust/known.txt` has it, and only `floodlight trust` writes there.
So a key that was added by hand after the last such command, and then removed by hand at the spare, comes back unnamed. `trust remove` is safe.

The test is `TestKnownBugASpareTrustsAgainAKeyThatWasAddedAndRemovedByHand`. No fix was tried. To try: note the keys in force after a restore, and whenever a node loads the list.
