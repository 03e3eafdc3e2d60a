# A restore lost messages that the backup had given up or forgotten, though there was room

The forgotten ones were left open by [an earlier fix](refreshed-spare-loses-calls.md). The store's model found the rest once it had the real `Restore`: 10 of its first 160 lives failed.

| the folder's file was | cause | fix |
| --- | --- | --- |
| of a segment that the backup had given up whole | It got its place back only if the ledger had each id. | The start enters forgotten ids again. A message that has come again since is hidden at its old place. |
| of a segment of which the backup had other files | History showed it and the ledger lacked its ids, so a twin could show too. | The same. |
| of another history, as at a stand-in | Its messages counted as had already. | They leave their old place, and come again at the end. That happens only if all such files fit with an eighth to spare. |

**Tests.** `TestASpareKeepsWhatALaterBackupHasForgotten`, which has the trigger of the known-bug test that it replaces, `TestAStandInKeepsWhatTheDesksBackupHasGivenUpOrForgotten`, and `TestLivesWithRealRestoresKeepEveryPromise`. Each failed without the fix.

**What failed.** The first version guessed from the files that there had been a restore, and so moved messages and refused cursors after plain crashes. A restore now leaves the empty file `restored`, and copies by other tools get only the first fix. That version also handed a forgotten message over again (`TestAForgottenMessageThatComesBackAtTheEndIsNotHandedOverAgain`). The model found both.

**Cost.** In the third case every cursor of the backup's is answered with `restarted`, since a follower would otherwise get messages twice. In the second, the start after a restore reads the files from before `kept_since`.

## A file that came back after a resume was handed over again

Seed 74002128 found it. The application's list had had nothing to match, since the message was gone and its id forgotten. Such a message is now withheld, as one that a neighbour brings is. Only that seed showed it, and it has no test of its own.

## Lots, orders and pieces that came back

They have no date to show that they had been given up, so their ids stayed unknown and a message could show twice (seeds 74006905 and 76000024). The start after a restore now reads them all. If history can show a message neither at its old place nor at a later one, it comes again at the end (74006140, 74006289, 77002773).
