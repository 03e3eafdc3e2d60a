# A retry from a restored disk can order a script's words differently at two nodes (open)

**Found by** a model tester, as a lead. A script with no `seq` says "on my way" and takes it back. Its node is restored, and the script retries the first under its key. A node that gets the retry first counts the crew as coming, for an hour, and the others do not.

**Cause.** The retry is a twin: the same id with a later time. History shows the first of the two to arrive, and a word with no `seq` is ordered by its time.

**Why it stays.** Nothing was built. The index of calls never sees the other twin, and to show it would put an id into history twice. The page, the commands and the mobile library give a `seq`, which is in the body and so the same in both.

No rule of the index can mend it: that node has just the two messages of a script that takes back one claim and later makes another.

| weighed | why not |
| --- | --- |
| The node adds a `seq` to the body | The restored node does not know the first one's, so the two would be different messages, and the retry would count everywhere. |
| "Taking it back" beats any claim with no `seq` | Such a script could never set out again. |
| The index asks the store for the earliest twin | A twin has no place in history, so no follower of the feed or the export would hear of the change. |

The claim lapses after an hour, and the script's next word settles it.

**Test.** `TestARetryFromARestoredDiskOrdersAScriptsWordsAlikeEverywhere` is expected to fail.
