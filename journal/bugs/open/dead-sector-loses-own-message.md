# A dead sector loses an own message

**Status.** Open: lost

**For users.** A dead sector loses one of a node's own messages, once that node is full and has given up its other copies. Keep a backup.

**Tests.** `TestKnownBugModelTakesAClearedReserveForASecondCopy`.

**Notes.** A dead sector loses an own message once a full node has given up its other copies. The store's model wrongly takes a cleared reserve for one. [A pinned life](../../design/store-model.md#lives-after-the-release). Have the model read the reserve as a start does.
