# A call loses its sealed part

**Status.** Open: lost

**For users.** A full disk, or a power cut in the middle of one write, can leave a call without its sealed words, unless the request is repeated, as the page does. "Reached the county desk" speaks only of the open part. If your call says that sealed details have not come, send them again.

**Tests.** `TestKnownBugACallReachesTheDeskWithoutItsSealedPart`.

**Notes.** The part follows its call in one write, so a killed program leaves both or neither (`TestPartsAreSavedInTheSyncOfTheirSOSAndOnlyOnce`, `TestACallAndItsUpdateNeedNoSecondWriteForTheirSealedParts`). But a start keeps the whole records before a tear, and a disk with room for only the call must take that. To write the part first would cure the tear. It would also break the index's rule that nothing about a live call is older than its first message, and could take the room that the call needs. A receipt speaks only of the open part.
