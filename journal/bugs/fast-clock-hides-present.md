# A fast clock made a full phone forget the present

**Found by** a model tester. One sender's clock was an hour fast for 13,000 messages. A phone of 400 KB then fetched none of five SOS that it had missed in 5 s, and said that it was current. Live ones still came.

**Cause.** Keys are forgotten oldest first, in one span. Given-up keys from the future pile up until they are the whole memory, and the span's end then passes the present. No search covers the span.
[A slow clock's messages](slow-clock-never-fetched.md) were hidden in the same way: catch-up rested on the senders' clocks alone.

**Fix.** With each search, a forgetful node has the neighbour list its latest arrivals in the span, with their senders (`node/recall.go`). It fetches those that are later than all that it has given up of that sender,
and is not current until then. The log is already in order of arrival, so this needs no index, and the neighbour keeps no state.

| option, on paper | why not |
| --- | --- |
| Never let the span pass the phone's clock | The future keys must go somewhere. Dropped without a span, each search would find and fetch them again. |
| A second span, for the future | The present runs into it an hour later, and then is hidden for as long as the fast traffic lasted. |
| Search the span by each sender's latest time | It needs an index by sender on every phone. |
| Await what is listed as missed keys are awaited | A full neighbour may give one up at once, and the node would say `catching_up` for two minutes. |

**What I got wrong.** Reading from a cursor inside a record counted as damage. The stores' common contract test caught it.
And at first each link began afresh, and held a hub's turn until it had ended. A model tester found that with 24 phones and a round trip of 300 ms an SOS took over 75 s, and none was ever current.
A node now remembers its place at each neighbour, no turn waits for a recall, and one that was cut short calls again.

**Tests.** `TestForgetfulPhoneCatchesUpWhateverTheClocks` on real stores, and `node/recall_test.go`.

**Cost.** Two new flow records, which earlier releases ignore. The first time that it links to a forgetful phone in a run of either, a node reads up to 16 MiB of its log, in about ten round trips, and sends 13 bytes for each message that is in the span.

## Deeper than a recall

A message in the span was never listed once more than the phone can keep, or 16 MiB, had followed it at every neighbour.

**Fix.** A forgetful node also *digs* (`node/dig.go`): each neighbour reads its whole history, up to 512 KiB a question and one question a second, and nothing waits for that.
The node tells it the latest time that it has given up of each sender, and only later messages are listed. I first had all listed, at 3 KB a second, and a test of idle traffic caught that.
To fetch whatever is new there would have a small newcomer carry the mesh's whole history, oldest first. So it gathers its finds until the end, and fetches them only if they are few.

**Tests.** `TestSlowClocksMessageIsFoundUnderAnyAmountOfLaterOnes`, `TestDiggingIsSlowEndsAndFetchesNoHistoryThatWouldPushOutTheNew`, and on real stores `TestForgetfulPhoneDigsUpAnOldCallAndItsOwn`.

**Cost.** More fields on a recall, which earlier releases ignore. While it has a neighbour that it has not dug through in this run of both, that neighbour reads up to 512 KiB a second, and holds 8 bytes for each sender.
The air carries those once for each link, and 13 bytes for each message that is listed, on at most a hundredth of the radio.

**Left over.** A restart of either begins again. A phone that has only short turns at a hub hardly digs. A neighbour of `5668655` lists only its last 16 MiB, and one that answers no recall lists nothing.
Nothing is fetched if the finds of a kind are over 1,024, or a sixteenth of the room (`TestKnownBugManyMessagesDeepInAForgottenSpanDoNotCome`). The node then does without them, as without any history that it has no room for, and says that it is current.
[What it says while it digs](current-while-digging.md) has a file of its own.
