# When a status may be saved

This replaces the refusal rules in [overload.md](overload.md) and [intake.md](intake.md). Figures are from `sim`, in virtual
time, one run each unless a range is given. They were taken while the rest of the protocol was changing too, so compare
within a table and not between tables.

## The problem

The released node had sixteen mechanisms for pacing and overload, each added for one failure. They kept the deadline on the
loads that they were tuned for. On `surge`, where two gateways and then everyone offer five times what fits, reach was broken
382,000 times. On new families of random worlds (seeds 1 to 40) the share that missed was 19% under lasting overload, 23% with a
wrong nominal rate, 14% with hidden buffers, and 5% each with unequal radios and with stalls.

Three things were wrong at the root.

- **Refusal was all or nothing, and late.** Origins sent freely until word of 5 s of backlog came, and word takes seconds. At five
  times capacity, each second of that delay adds four seconds of queue.
- **Everyone was refused alike**, so a runaway took its share of whatever was admitted.
- **Every threshold was in units of the nominal rate.** [measuring.md](measuring.md) deals with that.

## Three kinds of admission

All three use the same signal, the worst delay in the mesh, and the same waiting line. Commit af0a6f1 has them side by side,
chosen by `MODE` in the environment.

1. **All or nothing.** Send freely below 5 s of delay, and nothing above it.
2. **Additive increase, multiplicative decrease.** Each origin has its own rate, which halves each second while the delay is over 2 s.
3. **A rate that is a function of the delay.** At 1 s one origin may have the whole mesh, and each 0.8 s more halves that.

| Seed 1 | `surge`: reach broken | status saved | small senders saved | `bluetooth`: reach broken | status saved | SOS p99 |
| --- | --- | --- | --- | --- | --- | --- |
| All or nothing | 79,971 | 56% | 92.3% | 277,082 | 49% | 5.3 s |
| Increase and decrease | 0 | 53% | 99.9% | 0 | 31% | 4.0 s |
| Function of the delay | 0 | 56% | 99.9% | 0 | 42% | 4.4 s |

We chose the third. The second is sound too, but with 1,000 origins that each send a message every few seconds, each one's
sawtooth is far coarser than its traffic, and it saved a quarter less. It also has a history: two origins agree on a rate only
after many rounds. Under the third they agree at once, and nobody has to count the origins.

Its cost is a standing delay, which grows with the logarithm of the number of origins: about 9 s for 1,000 that all send too much.
An integral term that drove the delay back to 3 s was built (in the history as "KI") and gained nothing in promises kept.

## What each part is for

| Change | What it mended |
| --- | --- |
| The rate halves every 0.8 s | At 1 s the delay settled too high and reach broke. At 0.5 s the loop swung, and `bluetooth` saved 21 to 29% of status. |
| The delay that origins go by falls slowly, toward a level that it has lately had | When the delay fell, every waiting line was saved at once, and the next peak was higher than the last. |
| An origin starts at 1/32 of the mesh, and may triple its recent rate | Word of a delay takes a round trip, and many may start together. |
| A message needs only a part of its bytes in hand, drawn by lot | With a fair rate of less than a message a second, all origins went together or not at all. |
| Credit accrues while a message is first in line | A 2 KB message never earned enough, while small ones passed. |
| The age of what arrives is a sign of delay | The longest queue missed the sum of many short ones. Using the tail of the ages times 0.75, in place of their mean times 0.5, cut misses in 384 loaded worlds from 16 to 10. |
| Announcements carry ages, and the oldest is pulled first | First come, first served at each hop made a message wait for the sum of the queues. About 2 s off the slowest. |
| What a returning phone has missed counts as delay | `bluetooth-boats` broke reach, since new status starved the boats. At half weight it healed in up to 58 s of the 60; at full weight in 44 to 56 s, with 56 to 65% of sends saved. |
| A far delay counts for 0.4 in a large mesh, unless messages come late here too | Among 40,000 phones a few always have a passing trouble. The heavy valley refused 2,500 to 3,700 sends that it could carry. |
| The delay beyond a link that has ended fades slowly where links take turns | A phone between turns saw a quiet mesh, and saved its whole line. |
| Below 1 s the rate rises without bound | With the capacity measured at a half or a fifth, one origin used 73% and 55% of a model mesh. |

## Wrong guesses

- **A line whose time is up should be saved.** In a line of 12 phones the delay sat level at 3 to 4 s until all twelve lines timed out together
  and filled it. A line is now saved early only if all the lines that are likely to exist would fit.
- **A toll in the tree for a long queue.** It moved children about, and gained nothing.
- **A node that is behind should serve others less**, and **a larger pull window**. Neither moved the slowest message.
- **A hub's airtime as a sign of delay.** It refused more, and kept no more promises.
- **Bridges should pull like any other link.** There is no other link to pull from, so it only added a round trip.
- **The gate's delay should fall faster when the mesh is idle.** It added about three points of status on `bluetooth` told 0.28, and in one run told 7 reach broke by a second. Left out.

## Radio queue against SOS

On `bluetooth`, the radio's own queue decides the SOS figure. With any number of links allowed frames in it, SOS p99 was 7.4 s. With
three it was 4.3 to 4.7 s, and with two 3.7 s. We took two.

## What it still misses

- Ordinary random worlds now refuse about 0.7% of sends (2,274 of 347,000), where the released node refused almost none.
  The gate cannot tell a burst that will end from one that will not, and on very slow radios it errs toward the promise.
  Believing a delay only above 3% or 5% of the radio, in place of 1.5%, cut 2,077 refusals to 1,033 and 383. Each cost one ordinary world in 975, and one and four more of 384 loaded ones.
- In the loaded families about 3% of worlds still miss the deadline, and a tenth of those with unequal radios. Most have a phone just above a tenth of its neighbours' rate, where the
  bound against liars stops the mesh from waiting for it, or hubs under lasting overload. Believing ages in full, and sooner, cut 13 of 384 to 8, and
  saved 16% fewer messages. We kept the messages.

  The bound is the price. Of 514 worlds with unequal radios, 58 missed. Believing a delay four times as fast above a tenth left 43, and doing so from 8% left 28,
  which breaks the bound. We kept neither: the first also changes how a heavy valley answers a passing delay, and was not measured there.
- A burst of SOS cannot be refused. World 700044 has 109 of 2 KB from one phone at 0.3 Mbit/s, which is 6.6 s a copy. The busiest relays carried four copies, and the
  last SOS took 31 to 34 s, where the release took 38. It needs a tree that is at most three links wide, or pulls from the first message on.
- SOS p99 on `mixed-town` is about 3.3 s, where the target is 3. Half the pull wait, four times the SOS room in the radio, and a higher toll for slow phones each stayed within the seeds' spread of 2.3 to 4 s.
