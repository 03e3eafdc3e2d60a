# An upgraded folder that lost its keys shut its inbox

**Found by** a model that judged [the eased tests](../design/eased-tests.md).

**Cause.** An upgrade put the inbox's mark, and the ids that the application had listed, only in `keys.*`. And a replay could not tell that a converted segment had given nothing up.

**Fix.** The head has that state too, with a list of up to 256 ids. A replay raises no doubt for a converted segment in which it finds every number.

**Tests.** `TestAnUpgradedFolderThatLosesItsKeysKeepsItsInboxOpen`, which was the known bug's, and `TestAnUpgradedFolderThatLosesMessagesWithItsKeysShutsItsInbox`.

**Not mended.** The application must still resume if the old folder had given up messages, or had twins, damage or a longer list, and if an earlier release did the upgrade or has written the head since. Then the lost files were the only ones to say what it has.

**Cost.** Up to 3 KB in the head, which earlier releases ignore.
