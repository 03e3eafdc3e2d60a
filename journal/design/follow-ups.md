# What a desk says by itself

Each call is read from its own messages. Three bugs needed more: [a close that crossed the main caller's news](../bugs/stale-close-ends-duplicates.md), [an end that earlier releases cannot read](../bugs/proof-end-open-at-earlier-releases.md), and [a continued call](../bugs/lost-call-continued-makes-two.md).

A new rule for readers would have made releases disagree, and one row of the index depend on another. So a trusted node sends an ordinary `reopen`, `close` or `join`, which `8177236a` counts too. What is due follows from history alone, so a restart loses nothing.

| risk | guard |
| --- | --- |
| It overrules a clerk | It reopens only what its own close of the row ended, and joins only a call that no desk has joined or split. A split that it had not heard of wins. |
| It repeats itself | Its own word ends the duty, even if that word does not count. |
| Strangers fill its folder, which keeps all that it has sent | 200 closes and joins, and then one a minute (`TestStrangersCannotMakeADeskSayMuch`). One that had to wait goes with the next message that arrives. |
| A trusted node that reads no calls builds their index | It only looks through new messages, until one has a proof or continues a call. |

`TestRandomFollowUpsOfTwoDesks` checks that two desks which are cut off fall silent, agree, and hide no open call.

**What a model tester then found.** A clerk's join of the new call into the old made a ring, which either could head. It now splits the old one off first (`TestAClerksJoinTheOtherWayReplacesADesksOwn`). A crossed close reopened a duplicate of an earlier row, and now only those that were under it by then (`TestACrossedCloseReopensNoDuplicateOfAnEarlierRow`).

A cut-off desk's join of a continued call reopened it, where another had closed it in a different row. A join into the call that she has made in its place now undoes no close, since that call asks for help by itself (`TestACutOffDesksOwnJoinReopensNoCallThatWasClosedInAnotherRow`).

**Left, on the side that keeps a call open.** An earlier release's update cannot say that it followed a close, so it reopens the row.

**Cost.** A desk whose calls have been read keeps its index up to date, and in memory, while messages arrive.
