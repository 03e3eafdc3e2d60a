# A restore at a spare trusted a key that was added and removed by hand

**Found by** a tester (a model), with `hand_removed_key_returns_at_spare.py`. `e3fcdc62` kept the key out; `8177236a` did not.

**Cause.** At another folder than the backup's, a key counts as removed only if `trust/known.txt` has it, and only `floodlight trust` wrote there.

**Fix.** A restore notes the keys in force, and so does a node whenever it loads the list. Neither begins that record, since without one every missing key counts as removed.

**Test.** `TestASpareKeepsOutAKeyThatWasAddedAndRemovedByHand`.
