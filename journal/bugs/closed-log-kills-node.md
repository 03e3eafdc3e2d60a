# A closed log killed the node

**Found by** a model tester. Once the reader of its output had gone, the next line ended the node with SIGPIPE, before its SOS had left.

**Cause and fix.** Go ends a program that writes to a broken standard output or error. `floodlight node` now ignores that signal.

**Test.** `TestNodeOutlivesItsLog/closed`. **Cost.** None.
