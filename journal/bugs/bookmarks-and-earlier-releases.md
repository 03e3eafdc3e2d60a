# Bookmarks broke readers that had cursors of an earlier release

**Found by** a model tester, in the fix for cursors of another history.

| how it showed | cause | fix |
| --- | --- | --- |
| 7fbccfa's `export --open --from` left out a cancel after its node's upgrade. | It compares its stored cursor with those of the entries, and every bookmark was greater. | What an earlier release wrote keeps its plain cursors. |
| `history --follow` skipped SOS from a plain `--from`, on a wiped node of 7fbccfa, and over a rollback. | It had dropped its own comparison, and believed any node that did not say `restarted`. | A plain cursor is checked by the message before it again, and so is any at a node that gives only plain ones. |

**Tests.** `TestAStoredCursorOfAnEarlierReleaseComparesWithNewOnes`, `TestAFollowerFromAPlainCursorNoticesAWipe`.

**Cost.** The node does not check a cursor into what an earlier release wrote, or into what came before a lost `runs` (`TestKnownBugACursorIntoAnEarlierReleasesHistoryIsNotChecked`).
A reader has a checked one from its first message after that.

## A second attempt

The first run now begins after the earlier release's last message, and not after the records that follow it. So `end`, and the `next` of a page that has reached it, are checked from the upgrade on
(`TestTheEndOfAnEarlierReleasesHistoryIsChecked`). That needs a seal or a mark after the message, which a stop or an idle moment writes.

The cursors of those messages themselves cannot be. Released programs compare them with the numbers that they have stored, so they must be those very numbers, and have no bit to spare.
A check in a parameter of its own would reach no released program, and a new one can already compare the message before its cursor, as the commands do.
Refusing a plain cursor that is not on a record's edge breaks "any number is accepted", and misses messages of equal size.

So **no fix is possible** for them. Two folders give the same plain number, and a request holds nothing else, so the node must answer both alike.

## A third attempt

A folder with no such history could refuse every plain cursor that it would have given as a bookmark. That was tried, in `Locate`. It broke `TestABookmarkBelongsToOneHistory` and `TestEveryReaderIsToldOfAnotherHistory`: the library's own cursors are plain, and so is a call's `next`. Programs that follow the manual would be sent back to the start on a sound folder, so it was taken out.
