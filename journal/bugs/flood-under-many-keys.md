# A flood under many keys buries real calls, and pushes out orders

**Found by** model testers and a model auditor. **Still open.**

**Cause.** Shares go by key, and keys are free. A mesh in which each false message has a key of its own is also a mesh of that many real phones, with the same bytes on the same links. So nothing that a node sees can rank them, until a key that it trusts has spoken.

| how it shows | test | what helps |
| --- | --- | --- |
| An earlier call leaves the first page of a crew's list. | `TestKnownBugAFloodUnderManyKeysBuriesACall` | The list by longest wait, and a desk's assignment. |
| Where the desk is not trusted, its order is one of the crowd. | `TestKnownBugFalseNoticesPushOutTheOrderOfADeskThatIsNotTrusted` | To trust the desk on relays too. |
| A full phone gives up calls that a desk has acted on. | `TestKnownBugAFloodUnderManyKeysPushesOutCallsThatADeskHasActedOn` | That test is of the store alone. A real node [keeps the earlier calls](../design/floods-of-calls.md#earlier-calls-on-a-small-phone). |

**The attempt.** For the last, the store carried over each call with a trusted key's word on it, in the room for words. All 20 real calls then outlasted the flood. But the store cannot tell a close from an assignment, or an open call from an ended one. With no flood at all, a 400 KB folder then kept the very first calls that a desk had answered, and 388 of the newest where it had kept 572. That costs every full phone, so it was taken out.

**Left to try.** Tell the store which calls are open. To share room by the link of arrival helps only the flooder's neighbours, since further on all comes by the same links. That was not tried.
