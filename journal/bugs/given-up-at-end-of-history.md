# A follower was not told of messages that were given up at the end of history

**Found by** a model, by reading. Under a limit that own messages fill, a follower passed 2,985 given-up messages with no word.
Later the outside check met it on a relay of 300 KB, in 1 run of 15.

**Cause.** The count travelled only on the next message. If none was left after the gap, the cursor passed it all the same.

**Fix.** A page has its own count, for the stretch between its last message and its cursor. So every stretch that a cursor passes is counted once.
A stream and `Follow` give single messages, and programs expect nothing else from them. They add the count to the next message.
A stream also says it at once, in a named event with no id, which `onmessage` never sees.

| not taken | why |
| --- | --- |
| Sparing the last message or file | Two attempts. Each left cases, and one [reopened calls](latest-outlasts-its-end.md). A small last file still stays, so `Follow` rarely waits for its count. |
| Leaving the cursor before the gap | Every program that waits on its cursor would spin. |
| Counting backwards from a cursor | It would blame a live follower for what it has seen. |
| An entry with no message | Released programs would show an empty message. |

**Tests.** `TestFollowerIsToldOfMessagesThatWereGivenUpAtTheEndOfHistory` and `TestEveryReaderIsToldOfAnEndOfHistoryThatIsGivenUp`.
The outside check now holds a reading of history to the count of all that it lacks. It used to excuse those after the last message.
