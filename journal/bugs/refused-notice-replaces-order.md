# A refused notice replaced the order with its first parts

**Found by** a model tester (`refused_notice_replaces_order`).

**Cause.** Parts were saved one by one, until the folder's limit refused one.

**Fix.** The writer first asks `Node.RoomForSOS` about all of them. If the disk itself fails between two parts, the error says how many went out, and is no longer one that means nothing was saved. `notice cap` still sends part by part, and is repeated after a failure, as documented.

**Test.** `TestANoticeWithNoRoomLeavesTheLastEditionWhole`.

**Cost.** The estimate is generous, so a long notice is refused up to a quarter of its size sooner.
