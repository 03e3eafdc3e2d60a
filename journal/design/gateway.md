# Gateways on one slow, shared channel

With one resident in ten running the app, the valley is hundreds of islands, and most SOS never reach the largest. Twenty stations can share a 1,200 bit/s packet channel. The mesh's upkeep alone would fill it, so the gateway is a protocol of its own. [The manual](../../docs/engineer/gateway.md) says how it works, and has the current figures.

The yardstick is *the sparse county*: 3,500 phones along 30 km, 20 gateways with a range of 9 km and 5 to 35% loss, about 70 timed SOS in 22 minutes, of which a third come in one minute, and two gateways that crash. County spread had to be at most 110 s at p50 and 340 s at p99, which is the worst call. The target was 60 and 240.

**The result is at the line, and on the wrong side of it for the first three seeds.** At `61b983e9`, in the whole simulation, seeds 1 to 3 have medians of 90 s and 362 s, and three unseen seeds 88 s and 335 s. No call was missed. The target is out of this design's reach.

Seed 23 broke the reach promise once, within an island: a status took 32.7 s to one phone. That phone's link ended at 999 s, four dials in a row failed, and the status came half a second after the fifth succeeded. So it looks like the mesh's luck with dials. I did not run that seed without gateways. Seed 1's idle load of 6.9% is calls that boats brought to a gateway in the last six minutes.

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

## What stands in the way of the target

Two cheats, on an earlier version that gave 116 and 422:

| Granted | p50 s | p99 s |
| --- | --- | --- |
| Modems sense two hops away | 72 | 267 |
| Gateways know who has what | 78 | 281 |
| Both | 48 | 181 |

Neither alone reaches 60 and 240. That version lost 25 to 40% of receptions to collisions, and a gateway cannot tell that one two hops away is sending. The rest is repair that comes late, because asking costs as much as it mends.

## Open

- **Misses.** About one run in a hundred on the valley has a call that takes over 600 s, and two or three in ten on a chain or a plain. It is mostly what a crashed gateway held or missed, when it returns just before a burst.
- **Small packets and a low duty cannot carry the burst.** With 100 bytes a call is three packets, each with its preamble and wait, and relays wait for all three. The queue then takes over half an hour. Packing the ends of messages together, and relaying fragments before they are checked, are untried. At a duty of 1% a gateway has three packets in ten minutes, and nobody knows whose are spent.
- **Idle load** passes 2% at the start on a slow channel, where three greetings each take over a minute, and now and then in a crowd of 20. With other draws (`SHIFT`), the tests of `internal/lab/county` fail about one time in fifteen: on that, on a call that is late across a link of 50%, or on a needless repeat.
- **A difference that cannot be mended** is asked for about every eight minutes, for good. That happens when a node has given up a body, when hosts rank differently, or when an origin signs one message twice.
- **Memory** grows with all that was ever carried. History needs a horizon that gateways agree on.
- **The report** of a run does not know of gateways, but for the county's four figures. It still calls the islands cut off.

## Next

1. A real node's side: a host around `Node.Adopt`, a rank from what bodies mean, compact bodies, and a KISS driver. The driver must hold one packet and drop repeats, as the simulated modem does, or a TNC with a queue would send each many times. A real modem may say when it has finished, which would replace `modem.go`'s guesses.
2. An adopted message gets its time on the channel as its age, which the mesh cuts off at 90 s. Check what that does to a real node's dates.
3. For speed: a clock learned from packets, with times at which only one side of a hub may start a chain of turns. It aims at the first cheat above.
