# A retry from a restored disk, and the order of a script's words

**The problem.** A script with no `seq` says "on my way" and takes it back. Its node is restored, and the script retries the first under its key. The retry is a twin: the same id with a later time. History shows whichever twin arrives first, and a word with no `seq` is ordered by its time. So some nodes counted the crew as coming, and others did not. A model tester found it.

| option | outcome |
| --- | --- |
| The node adds a `seq` to the body | The restored node does not know the first one's, so the two would be different messages, and the retry would count everywhere. |
| "Taking it back" beats any claim with no `seq` | Such a script could never set out again. |
| Doubt a claim that follows a withdrawal of nothing | It misses a retried renewal, withdrawal or update. |
| The index asks the store for the earliest twin | No follower of the feed would hear of the change. |
| **The index reads twins too** | Chosen. |

It was long taken for unfixable, because a twin had no place in history. The store now numbers every record, so a twin has a cursor. `floodlight.WithTwins` gives it, the index files it under its call, and `Fold` already kept the earliest of several messages with one id. The feed tells of it like any other change. History, the inbox and the API still give each id once.

**Limits.** A node is right only once it has both twins. One that an earlier release stored has no cursor, so its call reads as it did.

**Test.** `TestARetryFromARestoredDiskOrdersAScriptsWordsAlikeEverywhere`, in `rescue`.
