# A town said that it was current while a full relay had yet to learn of hundreds of messages

**Found by** the outside check, in a run of CI: in the act `boat`, a town behind two full relays said for 0.1 s that it was current, while it lacked 180 old messages. It came again in 1 of 12 runs of that act.

**Cause.** The first relay fetched some messages, offered them, and gave them up before the second had pulled them. It had had them, so it never said that it had [missed more](missing-too-low.md).
Only a search would show them as gone, and that waited until the link had brought the rest, which took 17 s. Meanwhile the town knew nothing of them, and so had got all that it knew of just before it heard.

**Fix.** While a neighbour that is short of room has old messages still to bring, its link is searched again, as if it had missed more.

**A first try** did so only once the neighbour had denied a message. But an offer can wait long behind other pulls before it is denied.

| `boat`, on a busy machine | runs | in which the town's count was still 80 short after 7 s | after 10 s, from when it is judged |
| --- | --- | --- | --- |
| `b1872b8` | 16 | 3 | 2 |
| `7d5a265`, besides the run that failed | 11 | 9 | 6 |
| the first try | 36 | 4 | 0 |
| the fix | 16 | 0 | 0 |

Why `7d5a265` was worse than `b1872b8` was not traced. The two ran at different times, under different loads.

**Test.** `TestNodeCountsWhatARelayOfferedAndThenGaveUpWhileItStillFetchesFromIt`.

**Cost.** During a fetch from a full neighbour, up to a search a second, whose lists take [a twentieth of what the link brings](searches-crowd-slow-path.md). No format changes.
