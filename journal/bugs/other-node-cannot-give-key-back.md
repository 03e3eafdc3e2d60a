# A spare that had been tried out could not get its shelter's key

A tester, which was a model, found it with the script `other_node_cannot_give_key_back`. `8177236a` has it too.

**Cause.** [A folder that has left the backup's key to a copy](restore-gives-back-twins-key.md) kept its new one, even with `--other-node`. That fix had also taken this case out of a test.

**Fix.** With `--other-node` it takes the backup's key. Without it, the command names that option.

**Test.** `TestOtherNodeGivesBackAKeyThatWasLeftToACopy`, which failed without the fix.
