# A path for each link

## The problem

A node knew one rate for all its links. A gateway between two LANs believed 50 Mbit/s of its line too. At 10 kbit/s its windows, pulses and searches overflowed the line, the link kept closing, and nine SOS in ten never crossed. [The interface](path-and-room.md) was agreed first. This is how paths are measured. [Room, thin lines and idle ones](thin-lines.md) came after the figures here.

## How a path is measured

| option | why, or why not |
| --- | --- |
| The driver times its dial's probe | Only the LAN has one, an accelerator hides it, and it is never measured again. Not built. |
| The rate at which acknowledgements come | With both directions full, a round trip has two queues in it, and one end starves the other without knowing. Not built, but for raising a rate that was measured too low. |
| Refresh the base round trip by draining, as BBR does | Two ends that drain at different times each take the other's queue for path, and both grow. Rejected on paper. |
| **Probes behind padding, timed by the neighbour's clock** | One-way differences leave out the way back. Growth with the bytes tells a thin line from a long one, and from another program's queue. |

A survey costs about 1 KB at 10 kbit/s, and 10.5 KB on a fast path. It runs only on doubt, so most worlds keep their records byte for byte.

## What failed on the way

- **Upkeep spoiled the first survey.** Ten pulses a second, at 150 bytes each in TCP, made 1,250 bytes a second measure as 429. A link now sends in turns of half its last round trip while it is surveyed.
- **The first probe is no base.** It waits behind the link's hello, and the rate then came out 1.5 to 2 times too high. There are now at least two bare probes.
- **An SOS had only half a window more than status.** With the way back full, that was less than the SOS themselves. It now has at least 2 KB more.
- **Shared air passed for a narrow path:** 67 times in 1,035 surveys in `quarter-air`, at nodes whose own air had no price yet. In a crowd, a link must now be 16 times slower than the node's quickest. That left 1 in 85.
- **A window of 16 KB for a long first round trip** made a satellite's first burst take 5 to 7 s, not 1 to 2. The guess is restored when the survey ends.
- **Waiting longer for any link under survey** kept dead new links for 3 s more. It now needs one answer first.
- **Surveys alone made a line between two switches worse.** It held up to 30 links, and a third of status was refused. No one link is the cause there. So a link whose least round trip is over four times the nearest's, and 5 ms more, is *far*: a parent only of need, and closed while spare. A node whose links were all far could not tell, until callers were turned away once.

## Figures

Two LANs of 8, with a tenth of messages SOS. In the simulator, seed 1, the line's medium is named and a frame costs 150 bytes. The figure is the SOS p99 in seconds.

| line, messages a second | before | after |
| --- | --- | --- |
| 2 kbit/s, 0.2 | never | 1.6 |
| 5 kbit/s, 5 | never | 6.6 |
| 10 kbit/s, 20 | never | 5.4 |
| 20 kbit/s, 20 | 26 | 2.2 |
| 100 kbit/s, 200 | 8.2 | 1.0 |
| 100 kbit/s, and 20 Mbit/s beside it from 20 s | 4.8, and status never | 0.3, and status too |
| 40 kbit/s, 20, which fits | 0.6, and status 0.6 | 0.6, and **status 2.4** |

Real nodes ran in network namespaces, on a machine that was overloaded several times over. Builds differ a little between runs.

| line, messages a second | slowest SOS before | after | status after |
| --- | --- | --- | --- |
| 10 kbit/s, 20 | 87 to 92% missing | 6, 5 and 18 s. In the last run the link was down for 5 s. | 29 to 71% missing, and none refused |
| 20 kbit/s, 20 | 65 s | 3 and 5 s | Up to 10 s in one run, and 40 s in the other |
| 100 kbit/s, 200 for 240 s | 11 s | 3 s | 30% missing and 42% late, and none refused |
| 100 kbit/s and a late fast line | up to 12 s | 1 s, in 5 runs of 5 | 1 s. It had taken 57 to 102 s in 3 of 5. |
| 500 kbit/s between two switches, 200 | | 1 s, in 5 runs of 5 | 1 s, on 1 to 4 links. It had taken 61 s, on 21. |
| 2 kbit/s, 0.2 | never linked | **37 s.** The link took over 90 s to come up. | |

Elsewhere, on seed 1: `village`, `leipzig`, `hub`, `phone-village` and `phone-sos` gave the same record, and `shelter` and `bluetooth-boats` the same figures. `quarter-air` had a spread p99 of 24.9 s against 25.1, and an SOS p99 of 6.1 against 5.5.

Three seeds made `sparse-lines` look slower, and that was chance. These are seeds 6410 to 6441, each with its own map, as the median and the range.

| | spread p50 | SOS p99 | runs that broke reach |
| --- | --- | --- | --- |
| before, at `36fe42f6` | 6.8 s, 5.2 to 10.2 | 19.6 s, 15.5 to 30.1 | 2 of 32 |
| after | 6.5 s, 5.3 to 10.4 | 18.7 s, 14.6 to 23.9 | 0 of 32 |

Switching off `named-peers` or `surveys` changed nothing that 16 seeds can show. On seed 6403, `town` had the same figures before and after, and so had `phone-town` on three seeds. The spread p99 of `mixed-town` went from 8.1 to 6.7 s, and its SOS p99 from 1.9 to 2.9. Those of `town-air` went from 29.8 to 26.8, and from 6.4 to 7.3.

**Each part by itself.** Without surveys, the link at 2 and at 10 kbit/s keeps closing. Without turns, 2 kbit/s fails on every seed. With pulses, a stall of 5 s closes a link at 100 kbit/s. Without a path's cost, the fast line still takes over, at a p99 of 0.6 s against 0.3.

## A line between two switches, again

**The tree hopped.** A link costs about 25 hops at 500 kbit/s once it is surveyed, and none before. Each node tries each far phone once, so for 80 s every new link across seemed a way round the line. The line carried 280 kbit/s for 180 of messages, and on a starved machine 2 runs of 5 refused over 5% of status. While a line reports its room, an unnamed link that may be far now costs 64 hops until it is measured. The line then carried 190 kbit/s (2 runs), and the simulated one had duplicates on 0 seeds of 12, for 4 of 6.

**Many names.** If every node named all eight beyond the line, 49 links crossed and 11 carried every message, since no slot was left for a near link. A node that names three or more now only tries each, once in ten minutes: 1 to 4 links cross, on 8 seeds. To count only names that are known to be far changed nothing, since a node with no near link cannot tell. With two names each, about 24 links still cross, and one carries the messages.

## A line that comes up to a backlog

The outside check joined an empty node to one with 700 messages, over a real line of 10 or 20 kbit/s. **Nothing crossed, SOS included, in most runs of a minute.** Every earlier trial had linked first and loaded later.
The holder put a page of keys and up to 64 KB of messages on the line before its rate was known. The newcomer's bytes then waited for TCP's acknowledgements behind those, the link seemed silent, and the next one queued behind the last.
A router that lets one packet through at once made it worse, since the first round trip then raised no doubt.

| step, each on top of the last | one run at 10 kbit/s, behind such a router |
| --- | --- |
| A first window of 4 KB, a small first train, and 20 s of patience | 59 messages in 50 s, and the radio still closed the link |
| A first window of 1,000 bytes, which lasts through the first survey | The link stayed up, but pages of keys drew the survey out to 30 s, and no message came in 45 |
| The search waits for that survey (**kept**) | 68 in 50 s. At 20 kbit/s, 222 to 364 in three runs. No link closed |

In the simulator a starved node then closed the line as useless on 18 draws of 120, so a line now has 30 s to bring news: 1 of 120. With no limit on the search's wait, a line of 2 kbit/s was dropped for not answering on 7 draws of 48.
To survey every new link would be simpler, but a busy machine's stalls pass for a narrow path. Only a radio that says that it is routed does any of this, so phones' radios are as before.

A line of 2 or 4 kbit/s failed in the same way beside 140 or 600 SOS. It is now untried at first too, and a search lists 32 keys at a time on it, and not 256. In 130 s, 8 simulated lines of 2 kbit/s passed none before, 45 to 63 with the first change, and 71 to 78 with both. Real ones stayed up, but passed only about 10 and 20 messages a minute, the live ones included.

**Still wrong:** at 4 kbit/s behind such a router, a dial takes the path for a plain one, and [no link comes up](../bugs/open/thin-line-behind-a-shaper-never-links.md). A node whose only link is a line also spends up to a third of it on trains for a minute.

## What a liar can do

By delaying its answers, a neighbour can make its link seem narrow. Only the radio then closes it, it is not blamed for pulls that it leaves unserved, and it can hold a pull of status for 8 s more. Its subtree gets a heartbeat every 8 s. A fresh SOS waits no longer for it, but [status can be refused](thin-lines.md#what-a-liar-can-do).

## What is next

1. **One least round trip.** `link.Trips` has all of a link's, but keeps the heartbeats' least apart from the acknowledgements'. The tree's costs were fitted to the first, and to join them was not tried.
2. **Fast lines.** Rates over about 600 kbit/s are not measured, so such a line reports no room.
3. **A gateway on crowded Wi-Fi** surveys a line only if its far end is named, or on a medium of its own.
