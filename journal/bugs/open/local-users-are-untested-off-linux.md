# Local users are untested off Linux

**Status.** Open: abuse

**For users.** Telling the users of a node's machine apart has not been run on macOS or Windows. Give `--token` there.

**Tests.** `TestTheSystemTellsTheNodesOwnUserFromNobodyKnown`, which only those systems run.

**Notes.** [Telling the users of a node's machine apart](../local-user-speaks-as-county.md) has not been run on macOS or Windows.
