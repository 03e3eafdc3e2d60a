# A mistyped subcommand exited with success

**Found by** a model tester. `floodlight trust delete NAME`, or `notice` with no `send`, printed the help and exited 0.

**Cause.** Cobra checks the arguments only of a command that runs something.

**Fix.** Every command that only groups others takes no arguments.

**Test.** `TestCommandLineMistakes`. **Cost.** None.
