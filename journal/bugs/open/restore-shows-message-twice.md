# A restore shows a message twice

**Status.** Open: disk

**For users.** After a restore into a folder so full that it has forgotten ids, history can show a retried message twice. Go by ids.

**Tests.** `TestKnownBugRestoreShowsAForgottenMessageBesideItsTwin`.

**Notes.** A restore into a folder that has forgotten ids can show a message beside a later retry of it. [A pinned life](../../design/store-model.md#fresh-lives).
