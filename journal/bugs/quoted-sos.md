# `send "SOS two on the roof"` sent a status

**Found by** a model, reading the code. Without the quotes the command refused it.

**Cause and fix.** The guard compared the whole first argument with the word. It now looks at how the text begins.

**Test.** `TestCommandLineMistakes`. **Cost.** A script that sends such a status needs `--kind status`.
