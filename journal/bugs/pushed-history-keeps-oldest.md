# A small node behind a relay that is catching up keeps the oldest (open)

**Found by** a tester, which was a model, on real nodes (`small_node_behind_catch_up_lists_withdrawn_safe.py`). A node of 1.5 MB stored all 10,080 messages that its relay fetched, and ended with 91% of the oldest tenth of status and 1% of the newest.
Older SOS can push out newer ones too. `8177236a` does the same.

**Cause.** The relay fetches the newest first, and pushes each on. Only what a node asks for counts against its room (`Wants`), and it gives messages up in order of arrival.

**A failed attempt.** Once a catch-up had used up its room, pushed status that was older than the middle of the logs was only carried, and noted as missed.
The node then kept only the newest status, in four runs of four, and `long-split`'s desks still got everything, on two seeds. But a full relay's disk is also the buffer for those behind it.

| of 100 worlds with [three brief visitors](older-status-before-newer.md), each run once | as it is | with the attempt |
| --- | --- | --- |
| the desk behind two full relays lacked messages | 10 | 17 |
| it lacked SOS | 5 | 7 |

The worlds do not repeat exactly, so that may be chance. But it points the way that two earlier fixes did, and a message that never arrives is worse than a poor choice of history. It was not taken.

**Left to try.** Store such a message, and give it up first.

**Test.** `TestKnownBugFullNodeKeepsTheOldestOfAHistoryThatIsPushedToIt`.
