# A forgetful phone said that it was current while it was still digging

**Found by** the model that wrote [digging](fast-clock-hides-present.md#deeper-than-a-recall), which left it so. A phone that had been away lacked an SOS that its neighbour held, and said that it was current for as long as the dig took.

**Cause.** Nothing waited for a dig, since one takes over half an hour for a gigabyte, and a phone meets new neighbours all the time.

**Fix.** A phone that has forgotten keys says `catching_up` while it digs at a link that began before it was current, or while it was away. Those are few, and each ends with its link or its dig.
At any other link it says so from its first find. It does not wait where it has found too many to fetch, nor for a neighbour that answers no recall. Only the status changes: no turn or neighbour waits.
While any dig is awaited, the node rests nine times as long as the last reply took, instead of a second. Digging still gets only a hundredth of the radio.
This had two regressions: [a dig that never ended](dig-never-ends.md), and [one that held up the others](awaited-dig-starves.md).

| option, on paper | why not |
| --- | --- |
| Wait for every dig | Under churn a full phone would never be current, and the word would mean nothing. |
| Wait for any one dig | A full neighbour's short log ends at once, while the desk beside it has the message. |
| An index by sender | A new file in every folder, and a format change. |

**Tests.** `TestForgetfulNodeIsNotCurrentAfterAnAbsenceUntilItHasDug`.

**Cost.** After each start a forgetful phone says `catching_up` for longer: at least 200 s for each gigabyte of a neighbour's log, and half an hour or more where a round trip takes 0.1 s. It sends and relays as before.
That neighbour reads up to 5 MiB a second for it, in at most a tenth of its time. A neighbour that never ends its list keeps the phone `catching_up` while it is linked, as [named keys](named-keys.md) do.

**The rest, fixed later.** At a neighbour that it met later, it said that it was current until the first find. So it did between its turns at a hub, and so did a restored phone that dug for its own messages.
It now waits for every dig, which is the first option above. Only reading a neighbour's history shows whether it has such a message, so until then "current" is a guess.
The price is as that row says: a phone that has forgotten keys, and keeps meeting phones with long histories, keeps saying `catching_up`. On 2 GB that takes over three days of peak.
A node that declines messages in its first catch-up waits too, since it cannot tell that none is its own. An index by sender would end both waits.
The tests are `TestForgetfulNodeIsNotCurrentUntilItHasDugAtALaterLink`, `TestForgetfulNodeIsNotCurrentBetweenTheTurnsOfADig` and `TestRestoredFullNodeIsNotCurrentUntilItHasItsOwnCallBack`.
