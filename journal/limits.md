# Limits that no fix can lift

These are the reasons. [The manual](../docs/limits.md) says what to do about each.

| limit | reason | test |
| --- | --- | --- |
| A message's only copy is on a disk that is wiped or rolled back. | There is no other place to get it from. | |
| A retry from a restored disk is handed over again at a node that has forgotten its id. | [A finite folder cannot know every id](bugs/forgotten-twin.md), and the restored sender knows nothing of its first try. | `TestKnownBugRetryIsHandedOverAgainOnceItsIDIsForgotten` |
| A follower gets messages again that could not be read for over a minute. | [Until it recovers, that disk answers as a dead one does, and a reader that has passed the hole has the same cursor as one that had read them](bugs/long-read-error.md#no-fix-is-possible-for-one-sector). | `TestKnownBugFollowerGetsAStretchAgainThatWasUnreadableForMinutes` |
| On btrfs, `cp --reflink=always` fails for the file `reserve`. | [A file that can be written on a full disk cannot be cloned so](bugs/reflink-copy-of-the-reserve.md). | |
| A crash in a hand-over skips a batch, which is reported and stays in history. | At most once forces that choice. | |
| Snapshots of hard links that fill a node's disk have its own SOS refused, once its reserve is spent. | Deleting a shared file frees nothing, and any reserve ends. Its size, up to 1 MiB or about 1,000 short SOS, is a choice: each node writes it at its first start. | `TestSnapshotsThatFillTheDiskKeepNoSOSOut` |
| A full phone gives up others' oldest messages, and one whose own fill it refuses more. Beside a snapshot of hard links it may have room for few. | The disk is finite. | |
| "Passed" stays true if the phone that confirmed a message later gives it up. | It was true, and the origin cannot know when that ends. | |
| Except at a desk that has never had a copy, a node whose file `identity` is lost takes a new key, and logs how to get the old one back. | [Deleting that file is the documented way to ask for one](bugs/missing-key-file.md). | `TestANewKeyIsNotWrittenOverTheLastCopyOfTheOldOne` |
| After a wipe, only a desk can end the calls that a phone had made, or that a guest had made at an earlier release. | Their key is gone, and [they have no lock](bugs/cancel-after-wipe-untold.md). | |
| A call that has lost its first message has no date in CAP, if a program's updates give no `call_s`. The alert says so. | [No message that is left has the date](bugs/cap-export-times.md). | `TestAStandInWhoseUpdatesDoNotDateItsCallSaysSo` |
| A second person on a shared phone who gives no other name adds to the first one's call. | Nothing tells them apart. | |
| A check-in has no warning after her SOS from another shelter, under another name or none. | [The call shares nothing with it](bugs/safe-beside-her-sos.md), and is the same as a stranger's. | `TestARelativeIsToldThatANamelessSOSFromElsewhereWouldNotShow` |
| A node that cannot read a call's sealed name lists a check-in under that name from another phone with no warning. | [Anyone can check in under any name, so the warning would tell him who has called](design/sealed.md#a-check-in-beside-a-sealed-name). | `TestKnownBugShelterListsACallerWithASealedNameAsSafe` |
| `sos_kept_since` counts a message from a clock that is far ahead by its arrival. | [One phone could make all say that they keep nothing](bugs/kept-since-too-early.md). | `TestAMessageFromAClockFarAheadCountsByItsArrival` |
| A wiped station that is named again is listed twice. | [Its old key is gone, and two shelters can have one name](bugs/station-listed-twice.md). | `TestAWipedStationAlarmsBesideItsNamesakeUntilADeskForgetsIt` |
| While every read of a message hangs, the feed and the API's full lists wait. | [That message may change any call](bugs/hung-reader-holds-up-others.md). | `TestAReadThatHangsDuringIntakeHoldsUpOnlyThoseWhoNeedIt` |
| A forgetful node may not fetch again what damage or a power cut took from a span that it has forgotten. | [Once it has given up a later message of that sender, its folder is the same as if it had handed the lost one over](bugs/recalled-then-lost.md). | |
| If a caller's note and the close are both written by hand, or at nodes of an earlier release, the close stands. | [Neither says what its writer had read](bugs/close-over-callers-note.md). | `TestAPlainNoteUndoesNeitherHerOwnEndNorACloseOfAnEarlierRelease` |
| Removing a desk's key closes again the calls that it had reopened. | [A thief's reopening has the same bytes as the clerk's](bugs/removed-key-takes-its-reopenings.md). | `TestARemovedKeysReopeningGoesWithItUnlessTheCallerHasWrittenSince` |
| A short cursor, into an earlier release's messages, passes unchecked on another history. | [Two folders give the same number, and released programs compare those](bugs/bookmarks-and-earlier-releases.md). | `TestKnownBugACursorIntoAnEarlierReleasesHistoryIsNotChecked` |
| A key that a neighbour only names keeps a node catching up. | [An honest full relay whose source is away sends the same bytes](bugs/named-keys.md). With an expiry, a node that lacked an SOS said that it was current. | `TestKnownBugKeyThatANeighbourOnlyNamedKeepsANodeCatchingUp` |
| On a machine that is overloaded many times over, a backlog crosses full relays late, and a copy takes over a second to get a new key. | [The outside check's five nodes need 10 to 19 CPU-seconds for it](bugs/starved-catch-up-is-late.md), so any deadline fails under some share of a core. A relay that stored none of a backlog would lower that share, and was not built. | |
| A cut-off group says that it is current. | It cannot know what it has missed. | |
| While a disk fails writes, SOS can take a folder past a very small `--max-bytes`. | No log can go until it is sealed, so a failure that lasts must end in this or in a refused SOS. More room under the limit would put that off, and cost history at all other times. | `TestSOSPassesTheLimitWhileOneOfTwoSealsFails` |
| In a browser, an SOS's position waits while the page is hidden. | [Chromium gives a hidden page none](design/android-courier.md). | `TestKnownBugPositionWaitsWhileThePageIsHidden` |
| A weak, full path can drop its link, which costs a dial. | [Five silent seconds cannot be told from death](bugs/links-with-no-fix.md). | |
| A pair can hold two links for a round trip, if its driver changes addresses and gives no caller's beacon. | [That breaks the driver's contract](bugs/links-with-no-fix.md). | |
