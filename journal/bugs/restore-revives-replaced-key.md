# An older backup brought back a key that the desk had replaced

A tester, which was a model, found it at `8177236a` with the script `restore_revives_replaced_key`. The desk signed with its stolen key again, and shelters ignored its orders.

The cause and the fix are those of [the wrong key](restore-keeps-wrong-key.md): a shared history no longer stands in for `--other-node`. `TestClonesOfOneImageAreOtherNodes` shows that refusal.
