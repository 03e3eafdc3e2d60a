# The node's cancel ended a plea that nobody had read

**Found by** a model tester, with `node_cancel_covers_unread_plea`.

**Cause and fix.** It was stamped as if the node had written its phone's pleas. It now covers only the `version` that it was given.

**Test.** `TestTheNodesCancelCoversOnlyWhatItsUserRead`.
