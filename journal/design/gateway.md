# Gateways on one slow, shared channel

With one resident in ten running the app, the valley is hundreds of islands, and most SOS never reach the largest. Twenty stations can share a 1,200 bit/s packet channel. The mesh's upkeep alone would fill it, so the gateway is a protocol of its own. [The manual](../../docs/engineer/gateway.md) says how it works, and has the current figures.

The yardstick is *the sparse county*: 3,500 phones along 30 km, 20 gateways with a range of 9 km and 5 to 35% loss, about 70 timed SOS in 22 minutes, of which a third come in one minute, and two gateways that crash. County spread had to be at most 110 s at p50 and 340 s at p99, which is the worst call. The target was 60 and 240.

**Seeds 1 to 3 are within the bounds. Three unseen seeds miss the one on p50.** At `0c54de2c`, in the whole simulation, the medians are 80 s and 285 s on the first, and 117 s and 293 s on 7311 to 7313. No call was missed, and nothing refused. Two of those three maps are hard: gateways alone average 141 and 121 s there, and took 165 and 132 before the last attempt. By one run on each of 160 maps, 11% of all sets of three seeds pass 110 s, and 6% pass 340 s, against 31% and 15% before. Earlier commits had 88 and 274 s on seeds 1 to 3, and 108 and 277 s on three others. The target is out of this design's reach.

**Idle load** has a median of 0.9% on both sets. It passes 2% on seed 1, where [it must](#idle-load).

## The roofline

- **Bytes.** A call is 75 bytes of body and 109 of envelope. Of those, 104 are key, nonce and signature. Nothing in it can be compressed or left out but about 3 bytes of its time: an Ed25519 key cannot be recovered from its signature, and aggregated signatures cannot be taken apart again.
- **A packet** of 184 bytes takes 1.53 s, and the modem waits 0.4 s first. Ours average about 210 bytes, so a *turn* is 2.1 s. A bare receipt would take 0.8 s, which is why there are none.
- **Packets for a call.** The valley is three or four hops long, so it takes four packets, and about five with losses.
- **Spatial reuse** is under two. A gateway in the middle hears two thirds of the others. Only the two ends can send at once, and only what the middle already has.

So a call costs at least 5 to 6 s of the channel. An oracle that knows what everyone has, and never collides, needed 4.9 to 5.5 packets. On seeds 1 to 3 it gave a p50 of 15 to 25 s and a p99 of 61 to 136. Flooding with Trickle gives 234 and 964, and a backbone that is granted a clock and a map 134 and 343. We use 7.5 packets of data and 1.9 short ones for a call.

## Method

`internal/lab/county` plays gateways alone, in about 0.1 s a trial against 9 minutes for the whole simulation. For these tables its ground was taken from the sparse county's own files: 39 seeds to fit on, and 16 others to report. Real islands add about 4 s. The p99 of one run varies by about 60 s with chance alone, so differences under 15 s in a median of 96 runs mean nothing.

The numbers in `tuning.go` were fitted on those 39 seeds, with three trials in eight on other ground. Each of 8,000 to 10,000 trials drew every number at random near its present value, and a regression gave the slope for each. The cost was the mean log of the spread, plus the log of its 8-norm and of its p99, with penalties for misses and idle load. Full steps overshot, since twenty numbers all say "be quieter" at once. A third of a step was right. A plain evolution strategy only wandered.

## What each part gains by itself

Each row takes one part out of the finished protocol, with nothing refitted, which overstates the large ones. Medians of 96 runs on the 16 seeds. *Missed* is the sum over those runs.

| Without | p50 s | p99 s | Missed | Data packets a call |
| --- | --- | --- | --- | --- |
| (nothing) | 96 | 337 | 0 | 7.5 |
| neighbours' lists of links | 329 | 1,177 | 746 | 21.7 |
| heirs | 185 | 677 | 226 | 12.2 |
| holding back for an heir | 126 | 450 | 40 | 10.6 |
| mixtures | 171 | 501 | 38 | 9.3 |
| keeping a mixture that cannot be opened yet | 108 | 395 | 11 | 7.7 |
| digests in data packets | 109 | 471 | 44 | 7.4 |
| inferring from "no more to send" | 109 | 355 | 0 | 7.4 |
| more weight for old calls | 88 | 349 | 1 | 7.3 |
| handing a packet over in every slot | 104 | 348 | 3 | 7.5 |
| taking an unused turn back | 103 | 334 | 0 | 6.9 |
| leaving a catch-up to the one who was asked | 98 | 342 | 0 | 7.6 |
| leaving a piece to the better placed | 96 | 338 | 0 | 7.7 |
| discounting receivers that hidden senders reach | 97 | 333 | 2 | 7.9 |
| suspecting old pieces from a count | 100 | 337 | 2 | 7.5 |
| giving the turn to one who has unknown pieces | 96 | 337 | 0 | 7.5 |

The last seven are each within the noise, and I meant to delete them. Without all seven, just before the last change, it was 108 and 366 against 100 and 335, and 53 misses on other ground against 12. So they stay, and some smaller set would probably do.

## The way there

| Step | p50 s | p99 s |
| --- | --- | --- |
| Beliefs, mixtures and heirs, with waits that I guessed | 281 | never |
| Contention five times slower, longer holds, taking a turn back | 170 | 538 |
| The first fit | 110 | 436 |
| Waits that scale with the number of rivals; surveys that cannot starve | 102 | 331 to 380 |
| Three more fits, and catch-up mended | 96 | 314 |

These are on the seeds that were fitted to. The other 16 are about 20 s worse at p99.

## What failed

| Tried | Result |
| --- | --- |
| One turn for the whole county, with the older of two chains of turns winning, polling, and long holds | 221 and 751. Heirs are mostly across the longest links, so a chain breaks every few packets, and nobody may mend it. Several chains that sometimes collide do better. |
| An heir with nothing to send passes the turn on, or gives a receipt | No gain. Passing it on doubled the short packets while beliefs about far gateways were stale. |
| Counting those two hops on, and sending again when nobody is heard to relay | 1 to 2 more packets a call, and no faster. Whatever sends more makes it slower. |
| Taking one neighbour's loss as a sign of others' | Slower. |
| More weight for receivers with few neighbours | None. Favouring them as heirs does help. |
| Adding two kept mixtures to open a third | 339 against 333. |
| Longer digests while behind; asking through a hold | Slower. |
| Only the one who is asked serves a catch-up | 26 to 53 misses in 78 runs, against 3. The others now wait a minute, and then join in. |
| An 8-bit name for the heir | Two of 20 gateways often share one, and then always collide. |
| Every neighbour greets a gateway that restarts | It broke the idle limit. Their links now ride on later packets. |

Considered and not built: slots by hash with a learned clock (by my count no more deliveries a second than contention, since most slots go to gateways with little to give); random linear coding (a relay would mix what it cannot yet check, so one stranger could spoil everything); and set sketches in place of Bloom filters (exact, but they need names that cannot collide, and fail past their size).

## My wrong guesses

- That a packet's loss is the main cost. A collision sounds like silence, so those who hear nothing think the channel free, and collide more.
- That numbers fitted on the valley would carry over. A pair of gateways waited 45 s between packets, and a link of 50% was never worth one. Other ground found more bugs than the valley did.
- That priorities at each sender are enough. A talker's gateway sent without a break, and drowned out a caller who was hidden from it. Long runs now give every fourth turn to the longest silent neighbour.
- That a restarted gateway's digest was honest. It denied all that it had from before the restart, which was then sent again.

## A second attempt on the tail

The ground was again taken from the sparse county's files: 56 seeds to fit on, and 24 to report. Figures are geometric means of p99, over 96 to 192 runs, and good to about 6 s. Those on *the valley* are of 40 to 80 runs on the built-in one, and good to about 10 s.

**In the burst, 173 packets of data in 250 s** brought 537 pieces to gateways that lacked them. Another 357 were spoilt by collisions, 67 lost, and 31 kept shut in mixtures. A fifth of the packets reached nobody who needed them. The two ends run a chain of turns each, and the middle is deaf while both do.

| Tried by itself | Before, s | After, s | |
| --- | --- | --- | --- |
| Mixtures over GF(256), solved by elimination, with "seen" pieces in digests | 317, the valley | 313 to 334 | Of 26 useless receptions for a call, only 3 were by a gateway that lacked anything of the sender's. Coding has little left to gain. |
| Granted a clock and positions: the two halves in turn | 317, the valley | 549 to 617 | Each half still jams itself, in half of the time. |
| The same, with a window of 13 km that travels along the river | 317, the valley | 304 | Collisions halved, and the senders that were allowed had less to give. Too little to pay for learning a clock and a map. |
| Granted knowledge of which calls are done: only the oldest 15, or 10, may be sent | 333 | 366, 448 | The last straggler of each holds its place for minutes. |
| Calls that come after the burst wait for it | 335 | 325 to 332 | They come back as its tail ends. Without those calls at all it is 278. |
| Granted digests with no false hits, that always fit | 337 | 326 | So a better filter would gain under 3%. |
| Packets say how good the sender's next is; no checksum while behind | 331 | 335 | |
| About 60 more features of the wait, the heir and the weight, fitted with the old numbers on 38,000 trials | 346 | 331 to 335 | **Kept: the 18 that moved most, at 337 to 342.** |

The fit moved every number at once, up in one trial and down in its twin, and stepped against the difference. What it learned reads well: speak soon after a packet that names no heir, let another repeat what you have sent, and give the turn to the silent. It gains 2% in the burst, which is within the noise. It gains more on a calm channel, for about a tenth more packets (40 to 48 runs each):

| Steady traffic on | p50 and p99 before, s | After |
| --- | --- | --- |
| the valley | 26, 104 | 21, 70 |
| a chain of 7 | 55, 169 | 36, 112 |
| a chain of 4 at 50% loss | 86, 290 | 57, 260 |

It also made a crowd with no losses send each call 2.0 times, as many slight doubts added up to a packet. `leastNeed` brings that to 1.3.

**Most misses on a chain had one cause.** A call that was made while its gateway was down came back as history, and waited for a survey at every hop. It is now news to a settled gateway that gets it: 38 misses in 96 runs became 6. Surveying a neighbour at once when it has returned made that 4. A horizon of 17 minutes for news halved them too, and cost 0.3 packets a call.

Under a low duty, slower asking, higher thresholds, and waits that grow with the duty used all changed nothing. A gateway that is the only bridge spends its 35 packets, and then all wait. For small packets, finishing a message's fragments first, and fuller fragments, changed nothing either.

My wrong guess was that one lever would do it. Each gain moves the queue elsewhere.

## A third attempt

The ground was 80 maps of the sparse county, of which the fit saw 60. Figures are geometric means of p99, good to about 6 s over 80 runs and 3 s over 320.

**The worst call is seldom slow at every hop.** It stops for 100 to 300 s at one frontier. The packet that should have crossed met the other end's chain of turns, and was spoilt for all beyond at once. Its sender took those losses to be independent, and learnt otherwise one neighbour at a time. In two bad runs of five, one straggler then adds 80 to 170 s.

Tracing also found two bugs: [pieces that shared a name](../bugs/gateway-twin-names.md), and [a crowd that echoed a newcomer](../bugs/gateway-crowd-echo.md).

| Tried by itself, against 310 (80 runs) | s | |
| --- | --- | --- |
| Those with few neighbours ask sooner | 295 | Kept |
| A neighbour counts for those beyond it, who are taken to share an unexpected lack | 301 | Kept |
| "No more to send" says less of those beyond | 303 | Kept |
| An heir waits half a second if a neighbour has a turn too | 305 | Kept. One packet in seven began in the same slot as a neighbour's. |
| A packet must be worth more while the neighbours are ahead | 306 | Kept |
| History for a gateway that was down counts as younger | 309 | Kept |
| A denial raises the lack of neighbours that are placed alike | 309 | |
| An heir's silence raises the doubt about the packet that named it | 310 | |
| Against 282: asking sooner after a long silence, or for an old piece; more pieces in a mixture | 277 to 279 | Kept |
| Against 282: asking through a hold; the turn for those who may lack an old piece | 292, 294 | |
| Granted six fixed relays, with heirs | 429 to 467 | |
| Granted those relays, a clock, and three slots in turn | 362 to 499 | The modem's wait overruns a slot of 2.3 s, and everybody else's asking spoils the rest. |
| Granted what each neighbour has | 235 | 218 with what all have, and more weight for age. |

All numbers were then fitted again, on about 35,000 trials, for the tail more than the mean. **Together that gives 287 s against 303,** over 320 runs, and the same p50 of 88 s. One run in ten still passes 365 s. The first fit reached 275 on the other 20 maps, where the old numbers gave 297. But it made a star and a lossy chain 15 to 25% slower, and left a returning gateway's catch-up late in 1 run of 25. Part of the gain was given back for those. A last fit, with more of other ground, and nine single changes by hand all stayed within 284 to 293.

With packets of 100 bytes, twelve single changes left p99 over 1,100 s. That flood needs about all of the channel for the whole run. Age now counts for less there, since everything is old.

## A fourth attempt

The ground was 160 maps of the sparse county, now with the calls that boats bring late. The fit saw 120, and these figures are of the other 40: geometric means over 320 runs, good to about 4 s at p99.

| | p50 s | p99 s | Runs past 340 s |
| --- | --- | --- | --- |
| Before | 103 | 306 | 29% |
| After | 89 | 279 | 14% |

About 150,000 trials moved every number at once, up in one and down in its twin, in small steps that were then averaged. Some 45 new weights were fitted beside the old, and those that stayed near 1 were deleted.

| Taken out alone, against 88 and 282 | p50 s | p99 s | |
| --- | --- | --- | --- |
| A long wait before taking a turn back | 92 | 297 | The largest part. A second chain of turns does more harm than a broken one. |
| A denial raises the lack of neighbours that hear the same hidden senders | 88 | 287 | |
| Holds and thresholds that grow with the share of packets lost | 89 | 277 | Kept for a star: 425 against 458 |
| More for neighbours at the edge and for the last sender, less for a repeat, and waits by who is ahead | 92 | 280 | Kept |
| Four weights for the heir: behind, well heard, has more, has just sent | 90 | 277 | Deleted |

The rest of the gain is in the old numbers. I took a weight that the fit had tripled to be one that mattered. It was wrong four times in four: the cost is flat along most of them, and they wander.

**The fit made a star of ten miss five times as many calls,** though stars were among its ground. Its hub waited long for others to mend a broken chain, and there are none. Its leaves each counted eight beyond the hub as depending on them, and all hurried. The wait now goes by the neighbours that sender and heir share, at most three beyond count, and a gateway with far more hidden rivals than neighbours is slower. A star is now about as it was.

| Other ground, with the sparse county's traffic | p50 and p99 before, s | After | Missed before | After |
| --- | --- | --- | --- | --- |
| Packets of 100 bytes, 20 runs | 459, 1,781 | 352, 843 | 594 | 206 |
| Packets of 128 bytes, 40 runs | 281, 677 | 237, 510 | 161 | 24 |
| A duty of 5%, 40 runs | 254, 1,025 | 193, 630 | 271 | 143 |

- **Small packets.** A piece that had waited 504 s became history, which is neither mixed nor in digests, so a long queue fed itself. News now lasts 1,016 s, which alone took p99 from 1,293 to 928 s. To know that a relay needs all of a message's fragments took it from 1,851 to 1,514. Three packets take 1.85 times as long as one, so steady traffic alone fills four fifths of what this design gets from the channel. The oracle has a p99 of 119 s there, so the limit is still collisions.
- **A low duty.** Each gateway counts what its neighbours send, and neither asks nor names one that is spent. Thresholds and waits that grow as the duty is spent gain 667 s against 710. To leave a piece to a neighbour with more left gained nothing. A town's gateway can have 19 calls in ten minutes, and room for 17. On seed 1 even the oracle takes 427 s at 5%, and misses 53 calls at 1%.
- **A talker.** A caller who was hidden from one had her call spoilt ten times, while her short packets got through, so nobody polled her. Only a piece now counts as having been heard, and a relay of what can wait polls too. The slowest other call went from 85 to 63 s.
- **A slow channel** was still being greeted after two minutes. Greetings now end within one, and idle load at 300 bit/s passed 2% in none of 32 runs, against 23.

Tracing found [a stale digest](../bugs/gateway-stale-digest.md), and random ground [asking that used up the duty](../bugs/gateway-asking-spent-duty.md).

## Differences that last, and history's horizon

A difference that cannot be mended arises when a node has given up a body, when hosts rank differently, or when an origin signs one message twice. I believed that it cost a packet every eight minutes. Among four gateways it cost 12,000 a day for a body, and 30,000 for a refusal, since each digest of the refuser had the piece sent again.

The difference of two counts and two checksums stays the same while both sides gain the same pieces, so it names the trouble. Once all history has been searched for it four times, it is looked into ever less often, down to about daily. Any other difference is heeded at once. The third day then cost about 40 packets. To count a look by time alone put aside a difference that a low duty was still mending, in 1 run of 120. To count a refused message as held was not chosen: its other neighbours would then ask for it in vain.

A gateway remembers the 65,536 pieces that are dated latest, which is a week of a full channel. That needs no clock, and gateways that have been shown the same keep the same, in any order. A horizon by date would need their clocks to agree. News is kept for its 17 minutes whatever its date, so 65,536 messages dated in the future can spoil catch-up, and no new call.

## Idle load

It is the load in the quietest of the last three periods of 120 s, where 2% is 2.4 s. A relay hears a call and sends it, which is 2.9 s for one of 171 bytes. So any protocol passes 2% in a period in which a call crosses, unless it holds the call back.

- **Seed 1** has such a call in each period. The periods begin at 1,740, 1,860 and 1,980 s. Boats bring a call of 171 bytes to a gateway at 1,765 s, two of 179 and 203 at 1,969 and 1,975 s, and one of 165 at 2,044 s. None of those gateways is heard by all, so each call needs a relay, and no period can be under 2.3%. We take 7.4%: the first call cost six packets of data, of which one brought nothing, and five digests.
- **Seed 2** has none. An earlier run of it had nine surveys by a gateway that lacked nothing. In gateways alone, the same came of the stale digest.
- On 166 maps, 4 have a late call in each period. In all, 7% of runs pass 2%, against 9% before. In the rest a call's repairs or digests run on into the one free period.

A late call costs about seven packets of data, where the oracle needs five, and up to seven digests in the next 100 s. Those digests are no waste: with fewer, the slowest of a steady stream of calls took 78 s against 66, and on a lossy chain 234 against 197.

## What stands in the way of the target

Two cheats, on an earlier version that gave 116 and 422:

| Granted | p50 s | p99 s |
| --- | --- | --- |
| Modems sense two hops away | 72 | 267 |
| Gateways know who has what | 78 | 281 |
| Both | 48 | 181 |

Neither alone reaches 60 and 240. That version lost 25 to 40% of receptions to collisions, and a gateway cannot tell that one two hops away is sending. The rest is repair that comes late, because asking costs as much as it mends.

On the later version, with nothing refitted, sensing two hops away gives 272 s against 333. Heirs that are chosen by what they really have to send give 305, and 7.5% more bits a second 306. So every 4 bytes of a packet are worth 2%. By my count even a perfect schedule, with these losses and heads, would give about 170.

## Open

- **Misses.** About one run in 300 on the valley has a call that takes over 600 s, one in twenty on a chain or a plain, and one in ten on a star, whose leaves are all hidden from each other.
- **A frontier on an idle channel.** If a call stops between two sides and the digests that follow are lost too, only a sign of life from a gateway at the frontier shows it. Each gives one about every 20 minutes. With moving gateways that made one miss in about 800 calm runs. Favouring those who join two sides is untried.
- **Small packets and a low duty cannot carry the burst.** Packing the ends of messages together, and relaying fragments before they are checked, are untried.
- **An old gap in a long history** is found slowly, since a survey covers about 280 pieces. Until one sweep has ended, even a difference that cannot be mended is asked for every few minutes.

## Next

1. Fewer bytes. A signature can lose its last 4 to a search at each receiver, at about 2% for all four. Labels and digests have about 5 more.
2. Beliefs that are learned from what neighbours really had. The worst calls stop where a holder counts one neighbour as lacking, and a whole side does. Knowing that bounds the gain at 24%.
3. A policy for the wait that is learned from each decision, and not from whole runs. Sensing two hops away bounds its gain at about 20%. Fitting whole runs has stopped gaining.

[A real node's side](gateway-host.md) has its own entry.
