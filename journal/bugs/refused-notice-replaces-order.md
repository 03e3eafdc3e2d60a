# A refused notice replaced the order with its first parts

**Found by** a model tester (`refused_notice_replaces_order`).

**Cause.** Parts were saved one by one, until the folder's limit refused one.

**Fix.** The writer first asks `Node.RoomForSOS` about all of them. If the disk itself fails between two parts, the error says how many went out, and is no longer one that means nothing was saved.

**Test.** `TestANoticeWithNoRoomLeavesTheLastEditionWhole`.

**Cost.** The estimate is generous, so a long notice is refused up to a quarter of its size sooner.

**Later.** `notice cap` sends part by part, and was not checked. The API now refuses any first part unless all fit: `TestAFullDeskTakesNoPartOfANoticeThatIsSentInParts`, which failed before, and `TestAFirstPartIsRefusedUnlessAllFit`. After a disk's failure between two parts, the writer tries the rest every 2 s, until the topic has a later word: `TestTheRestOfANoticeGoesOutOnceTheDiskWorks`, which failed before, and `TestTheRestOfAWithdrawnNoticeIsNotSent`.

[A stop between two parts](stop-between-parts.md) was mended after that.
